# A feeder was protected though its supplier had the tie as closed

**Found by** an independent test. `transfer --already` reached only the supplier, and failed with `not_saved`. The tie's node then restarted, and forgot it.
The same API had the tie `away` in one feeder, and the other in whole fast trip.

**Cause.** Each feeder was judged by its own log alone.

**Fix.** A tie counts as closed if another of its feeders has it so, unless this one has saved that report or a later one of the same boot. `ctl ties` then asks for it, even if the plan refuses it.

**Cost.** If the supplier goes unheard with the tie closed, and the tie's node restarts before it is reported home, the other feeder stays `partial` until the supplier is heard.

**Found in the first fix,** by an independent test. It held only for a tie that was last heard at home, and not for one that stood open.
Test: `TestATieThatItsFeederLastHadAsOpenCountsOnceTheOtherHasItClosed`.

**Still open.** The record is written by the leader, which does not know. The node could store the report until every zone has saved it, as it does an opening.
But an old memory could then move relays for a tie that is open, so that needs a model first.

Tests: `TestATieThatOnlyItsOtherFeederHasAsClosedCounts`, and the marked `TestTheRecordHasATieThatOnlyItsOtherFeederHasAsClosed`.
