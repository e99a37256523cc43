# Values that were newly read replaced the user's

**Found by** an independent test of the importer's fixes.

**How it showed.** After an upgrade, an import of an unchanged model replaced an `outage` of 4 ohms by 0.900001, and open times of 15 s by assumed ones. With an `outage_factor` it failed.

**Cause.** Any value that the earlier import had not given passed for a change of the model. A source's levels were compared exactly.

**Fix.** Levels within 0.01% are one. Only a weaker outage replaces the user's, and a lowered `min_load` stays. Assumed open times never replace an edit. Nor do open times or levels that the earlier version did not read. Edited settings of a fixed device that would gain shots are refused.

**Cost.** If the model's open times change in the same import as the upgrade, the user's stay. A note says so.

**Test.** `TestOnlyAWeakerOutageReplacesTheUsers` and `TestOnlyNewlyStatedOpenTimesReplaceTheUsers`.
