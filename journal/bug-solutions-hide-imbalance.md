# An earlier solution hid the imbalance that a script ends with

**Found by** an independent test of the fix that made each load count at the most that any `Solve` had.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of three single-phase loads, one was disabled after a `Solve`. A ground pickup of 24 A was proven under 138 A | The most load is not the most imbalance, and nothing recorded that the loads differ between solutions | Loads share a profile only if they also change alike from solution to solution. The spread grows by their deepest fall | `TestLoadsThatDifferBetweenSolutionsHaveProfilesOfTheirOwn` |
| `faults` on that model still drew the disabled load | It took the peaks of earlier solutions too | It takes the script's last case | `TestAFaultStudyHasTheLoadsThatTheScriptEndsWith` |
| A ground pickup was 152 A where the engine puts 42 A in the neutral | Two shapes with the same points were two profiles, free to part. Once cold load counted profiles, that needless imbalance was doubled | Shapes with the same points are one | `TestNoGroundElementPicksUpAsLoadsPartCompany`, unchanged |

In the last, the proof was right for the grid that it was given, and the test's limit was right for the model.
