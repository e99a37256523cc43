# A corrected curve was ignored, and a curve's pickup was doubled

An independent test found three faults in curves from points. Each gave a plan that was proven for other curves than the relays had.

| What it saw | Cause |
|---|---|
| From the third import on, a corrected curve in `--curves` was ignored. The backup tripped first | The list's curves were named after the marks were made. The next import took them for the user's own, and bound relays to them by name |
| A curve in `--types` replaced the model's curve of that name. The true margin was 0.105 s | Nothing compared the two |
| A relay on 110 A was exported as 220 A | A curve that started at 2 times pickup was scaled to start at 1, and the pickup scaled the other way |

## The fix

Every curve gets its name in one place, `Draft.nameCurve`, before the earlier grid is merged. The same points under one name are one curve. Different points get another name, with a note.
A relay's multiples are kept as they are. Only a curve in amps is scaled, since it has no pickup of its own.

We chose a new name over a refusal, since a clash between the list and the types had been accepted, and was right.
A relay's curve that starts below 1 is now refused. No pickup could be exported with it truly.

A grid that was imported earlier has scaled curves. A new import replaces them. If the user has put a relay of their own on such a curve, its pickup may be the true one or the scaled one, so that import is refused.

## What a test of the fix found

A name could still change hands under a relay that the user had set in the grid, when `--types` gained a curve of that name. The true margin was 0.012 s. That import is now refused, since either curve may be meant.
And an edit to a listed relay was dropped as soon as its curve was written differently, which the upgrade itself did. A setting now counts as stated anew only if more than its curve's points or name has changed.

## Which plans are in doubt

A plan does not show whether its grid came from CIM, or had a `flat_at` that was dropped. So every earlier plan raises `ProofOutdated`.
Proving the old grid again would clear that alarm and mend nothing. So an import now writes its version into the grid, and a plan from an earlier import stays outdated.

Tests: `TestARelaysCurveKeepsItsMultiplesAndItsPickup`, `TestCurvesThatShareANameKeepTheirOwnPoints`, `TestAnySequenceOfImportsEndsAsAFreshOne`, `TestAGridWhoseCurvesWereScaledIsMendedByAnImport`, `TestTheUsersSettingsDoNotMoveToAnotherInputsCurveOfTheSameName`, `TestAnEditOnACurveThatWasScaledIsNotDropped` and `TestAGridFromAnEarlierImportRaisesProofOutdated`.
`TestRelaySettings` had asserted the doubled pickup, and now asserts the one that the model gives.
