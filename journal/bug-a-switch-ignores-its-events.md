# A transfer closed its tie after a visit that only events showed

**Found by** an independent test, over DNP3. `local` was on for 10 ms while a transfer waited for a relay, and the tie later closed.

**Cause.** The driver gathered the events, as it does for a relay, but a switch's answer had no field for them. An event only made the node read, and by then `local` was off.

**Fix.** The answer carries the events, and the node keeps them until it has a reading. A visit then goes as if a reading had shown `local` on just before that one.
So every rule for a lockout applies as it is, and the models need none. A position that is not on the way between the two readings counts likewise, such as a closing that tripped.
An event can be newer than the reading that it comes with. The first version took that for a stray move, and would have stopped a sound transfer. The last move now waits for the next reading.

The same mistake was in three more places.

| Where | Now |
|---|---|
| An event of `local` came between the node's reading and its write to switchgear | The driver refuses the write |
| One came while a write was being armed, at switchgear or a relay | The driver looks again just before the write leaves, and cancels it |
| A poll, or a read that waited for `alive`, showed `local`, and the next replaced it before the node was told | Every read counts, and the node hears of a visit |

**What lost.** Stopping an open switch whenever events may have been lost. Each new connection says that, and the node already stops one that has gone unread for 1.25 s.
A brief visit while the connection is down is so missed if the controller keeps no event of it, as one between two polls is. Events of the request are not used: a withdrawal and a new request between two readings are no new order, which closes nothing.

**Cost.** An event is dated by the reading that follows it. So an order that is given up to a second after a visit may get `not_taken`, and must be given again.

**Tests.** `TestAVisitThatOnlyEventsShowStopsATransfer`, `TestEventsBetweenTwoLikeReadingsStopAnOpenSwitch` and `TestLocalControlThatOnlyAPollSawIsAVisit`.
