# The checks seldom caught a rollout in the wrong order

**Found by** reading the limits that the journal of 253d071 admitted.

**How it showed.** With the waves reversed, the checker failed 0 of 20 grids and the audit 10 of 40. So nothing but the proof itself vouched for the order.

**Cause.** Both judge the faults of a run. A wrong order mostly fails in a state that a run seldom meets, such as every site at nameplate.

**Fix.** The trials, which share no code with the planner and draw the extremes, now try the grid after each relay is loaded.
They catch the reversed order on 15 of 20 grids, with 1,000 faults a step. Whether the other five have a wrong order at all was not traced.
The proven order held on those 20, and on 112 mixed grids of 24 relays. The run's own checker is as it was.

**Test.** `TestARolloutHoldsOnTheTrueGridAfterEachRelayAndItsReverseDoesNot`.
