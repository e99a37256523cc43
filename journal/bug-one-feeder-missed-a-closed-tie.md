# A feeder was protected though its supplier had the tie as closed

**Found by** an independent test. `transfer --already` reached only the supplier, and failed with `not_saved`. The tie's node then restarted, and forgot it.
The same API had the tie `away` in one feeder, and the other in whole fast trip.

**Cause.** Each feeder was judged by its own log alone.

**Fix.** A tie counts as closed if another of its feeders has it so, unless this one has saved that report or a later one of the same boot. `ctl ties` then asks for it, even if the plan refuses it.

**Cost.** If the supplier goes unheard with the tie closed, and the tie's node restarts before it is reported home, the other feeder stays `partial` until the supplier is heard.

**Found in the first fix,** by an independent test. It held only for a tie that was last heard at home, and not for one that stood open.
Test: `TestATieThatItsFeederLastHadAsOpenCountsOnceTheOtherHasItClosed`.

**The record** is written by the leader, which did not know. But the remark that says who reported the tie closed already reaches it, from the API and from the node's disk.
The leader now logs that word until the node bears it out, or a later remark withdraws the tie. The tie then counts as closed in the record and in views, and no relay moves for it.

| Option | Why not |
|---|---|
| The node stores `away` until every zone has saved it | An old memory could move relays for a tie that is open, and nothing would show while the node is cut off |
| The history of one feeder reads the other's record | Every question would cost each neighbour's too, and the report may have reached neither |

**Found in that fix,** by an independent test. A report from an API that had been cut off came after the withdrawal, and to another leader. The feeder then stayed `partial`, since only the last leader had known of the withdrawal.
I had assumed that the withdrawal's remark would follow, and the model had no verdict for a needless report. The log now has the time of the last such remark on each switch, which costs an epoch for each withdrawal.
The audit then showed the same after a lost log, at seed 2176231680: a node passed an old report on, with its withdrawal behind it in the queue. A report from before the log began is now ignored, and so is a node's own once it says where it stands.
The model has neither. Tests: `TestAReportFromBeforeALostLogIsOutdated` and `TestANodesOldRemarkDoesNotOutweighItsPosition`.

A withdrawal from an API whose clock was an hour ahead then outdated every report of that hour. A remark from over 5 s ahead of the leader's clock now outdates none: such a report counts, and such a withdrawal does not (`TestARemarkDatedInTheFutureOutdatesNone`).
One that is held up until its false time has passed is still believed. The next thing to try is to date waiting remarks again when the API first hears a zone's time, as is done for standing orders.

The search has no remarks, so only system tests draw this. The model is `reported`.

While neither the node nor the API reaches the leader, it cannot know. So a report that arrives over 2 s late is marked, and the time since it was given gets a doubt, in histories and in searches for one instant.
That ends at the newest later word on the tie. The second sender's late copy can give it needlessly, if the leader has changed. Only days with such a line cost a search more.

Tests: `TestATieThatOnlyItsOtherFeederHasAsClosedCounts`, `TestTheRecordHasATieThatOnlyItsOtherFeederHasAsClosed`, `TestTheRecordHasATieAsClosedWhileItsNodeIsCutOff`,
and `TestTheRecordDoubtsTheTimeThatAReportOfAClosedTieWasOnItsWay`.
