# What a kept plan, a new import and a comparison passed over

Each was found by changing one thing in a small input, and holding the command's answer against a fresh one.

| Bug | Now | Test |
|---|---|---|
| `--keep`, `--after` and `amend` took over every band of the running plan. After a 140T link gave way to a 65K, `--keep` said "Proven" with nothing to load, while `plan` needed no band and `verify` refuted the same groups | Bands are kept only on feeders that still have no plan without any. Such a feeder may keep a wider band than a fresh plan would have, as `verify` allows too | `TestKeepDropsABandThatItsFeederNoLongerNeeds` |
| With a band, `plan --compare` told its user to run `plan --compare` | It says that the plan is not compared | `TestCompareGivesTheSelectiveTimeOrSaysThatItHasNone` |
| A negative load lost its `qmult`, an earlier Solve's kvar, and an earlier `LoadMult`: 900 kVA was read as 270 | It shares the ordinary load's code for kvar, and follows `max_load` | `TestANegativeLoadIsTakenAtItsMostInEveryShapeAndSolve` |
| An `Isource` at 180 degrees draws power, and was read only as giving it | The proof names that as left out. The reader has no bus angles, so it cannot tell the two apart | `TestWhatACurrentSourceMayDrawIsNamedAsLeftOut` |
| Joined models lost `--types` | The joined grid reads it | `TestJoinedModelsTakeOneFileOfTypes` |
| A grid with inline tables was overwritten, and no key kept | It is read like any other | `TestImportKeepsTheKeysOfAGridInEitherOfTOMLsLayouts` |
| A user's `start_kva`, `switched`, `withstand_ka`, `limit_pu`, `link` or island vanished without a note | Notes name them. They are not kept, since an earlier model may have given them | They are [now kept](edits-and-formats.md): `TestEachEditOutlastsNewImports` |
| `settings compare` ignored a second, wrong value that had no group | It is a difference | `TestAGroupsValueThatIsFoundInNoGroupIsADifference` |

## The cables that have no switch

Headroom took A1's pickup in `lost-neighbours-cable` from 76 to 80 A, and it then misses a ground fault with two of its own cables open.
Every proof names a line opened without a switch as left out, and did so before headroom. With a switch on each cable the grid is refused
even at 76 A (`TestAFeederThatIsBlindWithoutItsSwitchedCablesHasNoPlan`), so the old pickup passed only because the trial seldom opens many.
The trial keeps one finding of each kind, so an excused one could hide another. The test now has those states listed apart.

## Two bridges

Headroom left no test with two bridges on a head. Neither ladders without headroom nor over 1,200 generated feeders that stand alone needed two.
The old feeder does again once `primary_s` is 2.3 or 2.6 s, so both tests are back with their old limits on waves.
