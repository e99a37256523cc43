# Two loads that an OpenDSS import took too small

**Found by** following leads from an independent test of the proofs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An `exempt` load of 400 kW, solved in yearly mode at a `LoadMult` of 2, came as 400 kW and in step with the rest | A yearly run exempts no load, but the importer allowed for that only if the load had a shape | Every exempt load follows a `LoadMult` above 1, and 1 always counts among the levels | `TestAnExemptLoadWithNoShapeFollowsLoadMultInAYearlyRun` |
| An `IndMach012` that was disabled after a `Solve` vanished, and one that was made smaller lost its start | Only the class `Load` was read case by case | A motor's running and starting load are the most of any case, and one that ever ran stays a site | `TestAMotorCountsAsEachSolutionHadIt` |

We did not run OpenDSS's engine on either. Asking whether the script runs a year would miss a run that is ordered at the prompt.

**Cost.** A model with exempt loads and a `LoadMult` other than 1 can get higher pickups, even if it never runs a year. A motor that differs between cases is taken to be anywhere in its range.
