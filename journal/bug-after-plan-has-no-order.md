# `plan --after` made a plan that could not be rolled out

**Found by** an independent test of the operator's tools, in 1 of over 200 random changes.

**How it showed.** With 40% less load in the new grid, `plan --after` said Proven. `rollout begin` refused, since a backup's pickup was 474 A and a fault of the running grid 470 A, and advised the same command.

**Cause.** The optimiser took the running grid's loads and margins, but not its weakest faults. Nothing was proven on that grid before `begin`.

**Fix.** Those faults count as late, and are pressed, as the new grid's are. `amend` gains the same. The optimiser is a heuristic, so `plan --after` also proves the order, and writes no plan that has none.

**Cost.** The studies of `rollout begin`, once more.

**Test.** `TestAPlanThatIsMadeAfterAnotherHasASafeOrder`.
