# A plan could reclose between two modes for fire

**Found by** tests of plans with no direct change. A feeder reclosed on the way from `no-reclose` to a fast trip, kept the wrong one of the two, or reclosed for a tie that was closed by hand.

**Cause.** The only proven way between the two modes led through `normal`. No rule at run time can mend that, since the groups for another way are not in the relays.

**Fix.** The planner leaves out a `fast-trip-head` that it cannot reach from `fast-trip`, and `verify`, `deploy`, `rollout` and `amend` refuse the fault. A feeder that already runs with it has an alarm.

The first version of the refusal had three holes:

- It told users to give `plan --keep`, which proved the running groups as they were, and so returned the same fault. `Keep` now plans such a substation again.
- A running plan with the fault on one feeder excused it on every other. The excuse is now for the same fault on the same feeder.
- `verify` exited as for bad input, and printed no verdict.

**Options that lost.** To refuse such a plan at a node's start would take every mode from a feeder at an upgrade. To mend it in `amend` would drop a utility's own mode and reload relays, unasked, perhaps in the fire season.

**Tests.** `TestKeepLeavesOutANoRecloseBesideAFastTrip`, `TestThePlannerKeepsNoFastTripHeadWithoutAWayFromFastTrip`, `TestNoDeploymentOrChangeGivesAFeederModesBetweenWhichItRecloses`.
