# Late packets invented a person, or a node that runs twice

**Found by** an independent test.

**A person.** Answers took 7 s, and fast trip was ordered. The leader waited a silent relay's lease out, and opened the change. A report from before then named a leased group, which is on no path of the change, so the relay counted as astray.
Such a report now counts as lost, unless it is surely from after the change opened. A relay that really stays on its leased group is still found, by its next report. A review found that the report's hot-line tag was lost with it: it now puts a tag on, and never takes one off. `models/outwaited` has the three rules.

**A second node.** Two of a server's presences were held up past its restart, and arrived together. They passed for two turns of a process that still ran. A word now counts as a turn only if it comes half a period after the last.

**Left open then,** and [fixed later](bug-replayed-words-raised-second-node.md). Someone who has recorded those words can replay them at their own pace, and raise the alarm. A time of day in each would stop that. But a forgotten server is the likeliest to have a wrong clock, and its true alarm would then be lost.

Tests: `TestALateReportOfALeaseThatHasEndedInventsNoPersonAndKeepsItsTag` and `TestWordsThatComeTogetherAfterARestartAreNoSecondNode`.
