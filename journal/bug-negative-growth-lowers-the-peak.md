# A negative growth lowered the peak load

**Found by** an independent test of the importer's fixes.

**How it showed.** An OpenDSS load of 900 kW was imported as 369 kW.

**Cause.** Only a `LoadMult` below 1 was taken for a light case.

**Fix.** A growth below 1 is a light case too, and the stated power counts beside it.

**Cost.** Such a model is planned for more load.

**Test.** `TestALoadThatShrinksCountsAtItsStatedPower`.
