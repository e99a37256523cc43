# An earlier solution hid the imbalance that a script ends with

**Found by** an independent test of the fix that made each load count at the most that any `Solve` had.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of three single-phase loads, one was disabled after a `Solve`. A ground pickup of 24 A was proven under 138 A | The most load is not the most imbalance, and nothing recorded that the loads differ between solutions | Loads share a profile only if they also change alike from solution to solution. The spread grows by their deepest fall | `TestLoadsThatDifferBetweenSolutionsHaveProfilesOfTheirOwn` |
| `faults` on that model still drew the disabled load | It took the peaks of earlier solutions too | It takes the script's last case | `TestAFaultStudyHasTheLoadsThatTheScriptEndsWith` |
| A ground pickup was 152 A where the engine puts 42 A in the neutral | Two shapes with the same points were two profiles, free to part. Once cold load counted profiles, that needless imbalance was doubled | Shapes with the same points are one | `TestNoGroundElementPicksUpAsLoadsPartCompany`, unchanged |

In the last, the proof was right for the grid that it was given, and the test's limit was right for the model.

## Other edits after a solution

The same test noted that a new `daily=` or `like=` after a `Solve` dropped the earlier load. So did an edit of the shape. A load that had been negative lost its export with no note,
or was refused if it was then disabled. Only assignments of power had been replayed for each solution. The script now keeps each object as each solution saw it, and a load's peak is worked out whole for each
(`TestALoadCountsWithTheShapesAndPropertiesOfEachSolution`). An earlier export is named as left out, since nothing says what it feeds a fault (`TestALoadThatWasASourceInAnEarlierSolutionIsNamed`).

## A test of that fix

| How it showed | Cause | Fix |
|---|---|---|
| Shapes that were given after a base case made the spread 1, and a model lost its plan | Any change of shape was taken to put a load anywhere | The spread is worked out within each case, and the widest counts |
| A `fixed` or `exempt` load on one phase, with a `Solve` at another `LoadMult`, tripped a proven ground element | All loads were taken to follow `LoadMult` | The status is part of a profile, and the range of `LoadMult` adds to the spread |

Test: `TestTheSpreadIsTheWidestOfAnyOneSolution`.
