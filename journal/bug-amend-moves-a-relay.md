# `amend` moved a relay unproven

**Found by** following a lead from an independent test of the operator's tools.

**How it showed.** A relay that kept its name was given another line, or another feeder of its substation, and `amend` printed steps. On one feeder, none of them listed the move.

**Cause.** A move is one relay's going and another's coming. No plan covers the time between those, but the rule against two at once compared names.

**Fix.** The rule also compares where each relay stands. A line that is split or renamed is no move: the old post must still be there, or the new one must have been. Two amendments make the move, each proven.
A relay that leaves for another substation is no longer studied in its old place as its new self, which it never is there.

**Left.** A rollout takes any new grid, and proves no work in the field.

**Test.** `TestAnAmendmentDoesNotMoveARelay`.
