# A restored zone's history said that normal was ordered

**Found by** an independent test of restores, on real processes.

**How it showed.** Until the zone had found its mode, its history had `ordered` as `normal`, beside a standing order for fast trip.

**Cause.** Such a zone follows no order yet, and logs none. The record read none as normal.

**Fix.** Histories and searches say `unknown`, unless another mode than normal has been stated.

**Cost.** None.

**Test.** `TestAZoneThatHasYetToFindItsModeIsNotSaidToBeOrderedNormal`.
