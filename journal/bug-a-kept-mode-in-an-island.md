# A mode was kept through a rollout with no proof for its island

**Found by** an independent review of the journal and the manual.

**How it showed.** A feeder with nothing to load stays in fast trip while its agents are stopped. If its island formed meanwhile, nothing had proven its margins there.

**Cause.** The kept mode was proven only on the grid's currents.

**Fix.** Its groups must also keep their margins in each of the feeder's proven islands. Otherwise `begin` lists the feeder under "Must be in normal", and the first step waits for a waiver.

**Cost.** None on 16 generated feeders with islands, which all keep both fast trips.

**Test.** `TestAFeederKeepsNoModeThatLosesAMarginInItsIsland`.
