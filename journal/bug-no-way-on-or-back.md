# A rollout had no way on, and none back

**Found by** an independent test of the operator's tools.

**How it showed.** Only `--unchecked` went on after an amendment that left the digest as it was, a mode ordered after step 1, a tie that restarted before it was withdrawn, or a mistyped port.

**Cause.** The last check looked for the old digest first. Step 1 deleted the only copy of the agents' files, and did not look at the ties. A repeated command ignored its inventory.

**Fix.** The first steps set files aside, and `abandon` puts them back until a relay is loaded or the grid changed. Step 1 waits for the withdrawal. A repeated `amend` or `rollout begin` lays the rest out again on the inventory that it is given.

**Tests.** `TestAnAmendmentThatLeavesThePlanAsItIsFinishes`, `TestARolloutRefusesWhatItCannotBearAndHasAWayBack`, `TestAnAmendmentTakesUpAMendedInventory`.
