# Levels of load that an OpenDSS import missed

**Found by** an independent test of the importers, from the engine's source. In each, the plan was proven and a relay picked up on steady load. Neither we nor that test ran the engine.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A residual of 81 A over a pickup of 24 A, with one phase on a shape in kW | Such a load follows neither `LoadMult` nor growth, but had the status of those that do. So had a motor | Each has a status of its own, and growth counts among the levels | `TestWhatDoesNotFollowLoadMultPartsFromTheLoadsThatDo` |
| 205 A over a pickup of 152 A, under an earlier `LDCurve` | Only the last curve was kept | Every curve counts, in each of its forms and with the most growth | `TestEveryLevelThatAModeOfSolutionSetsIsCovered` |
| 137 A over a pickup of 92 A, in `PeakDay` at a `LoadMult` of 0.3 | That mode ignores `LoadMult`, as `AutoAdd` and Monte Carlo do. A `fixed` load grows whatever it is | 1 then counts among the levels. Random loads are named as left out | The same |
| 205 A over a pickup of 152 A, after `daily` was edited | The engine keeps the first daily shape as the yearly one | The assignments are followed in order | `TestALoadsFirstDailyShapeStaysItsYearlyOne` |

A case of `TestALoadIsTakenAtItsPeak` wanted `daily=s daily=none` to forget the shape, which was the last mistake. It now uses `duty`, and the new test has `daily`.

**Cost.** Those models get a higher `max_load` or `profile_spread`, and so higher pickups.
