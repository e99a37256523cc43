# `exempt` loads passed for being in step with the rest

**Found by** an independent test of the proofs. Three single-phase loads had one shape, two were `exempt`, and `LoadMult` was 1.5.
The script's own solution had a residual of 55 A, over proven ground pickups of 28 and 24 A.

**Cause.** The importer ignored a load's status if every `Solve` had the same `LoadMult`. But an exempt load follows `LoadMult` in a yearly run and stays at 1 in any other,
so in one of them it parts from the rest, whether `LoadMult` is above 1 or below.

**Fix.** In a script with shapes and an exempt load, 1 counts among the levels of `LoadMult`. The test is `TestAnExemptLoadWithAShapeLeavesTheOthersAtAnyLoadMultButOne`.
We did not run OpenDSS's engine on it.

**Cost.** Such grids get higher ground pickups: 136 and 132 A here.
