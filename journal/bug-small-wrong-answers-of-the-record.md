# Four small wrong answers of the record

**Found by** independent tests, and kept as known issues with marked tests.

| How it showed | Cause | Fix |
|---|---|---|
| A history lacked an order that reached its feeder days later | Only the day after the span was read | The leader marks such a line `late`, and lists its day in a folder. An inquiry reads the listed days too. Each agent lists the day for its copies as it thins them |
| Who worked a tie was lost with the leader's disk | Its senders were told that it was written once one disk had it | They are told once another agent's question shows that its copy has it |
| `since` lay before an outage in which a person had moved the relay and put it back | A new stay on the same group took over the start of the last | It does not if the relay's events name another group |
| An order that was repeated at another API was listed twice | Deeds were joined by their words and their time, and each API gave its own | A line has the request's key, or its order's edition. Those with one key get the earliest time, unless a feeder took that key twice |

**What lost,** by reasoning. To read every later day would make a question about last season cost the whole record. To add the line to the old day's file would break that file's order of time, by which it is searched.
To date a repeat by its first try at the API would still differ by a second now and then.

**Limits.** A late line of an earlier release has no mark. Nor has one that is first written in a term's first epoch, whose leader died between the commit and the write.
A relay that sends no events cannot show a move that was undone in an outage.

**Cost.** An API and a tie's node keep a remark some seconds longer, and repeat it meanwhile. No order waits for that.

**Tests.** `TestAHistoryHasAnOrderThatWasLoggedDaysAfterItsEnd`, `TestALateDayIsReadFromACopyOnceItIsThinned`, `TestWhoWorkedATieOutlastsTheLeadersDisk`,
`TestAStayBeginsAnewAfterAnOutageInWhichAPersonMovedTheRelay` and `TestAnOrderThatIsRepeatedAtAnotherAPIIsListedOnce`.
