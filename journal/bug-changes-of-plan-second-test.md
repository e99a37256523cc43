# Three holes in the fixes for changes of plan

**Found by** an independent test of those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a rollout that took a feeder's last mode away under a closed tie, every transfer was declined for good | A transfer was withdrawn when its permit came to be logged, but not when it ceased to be. The log went on serving it | It is withdrawn either way, and a zone serves no switch that its plan does not log | `TestATransferIsWithdrawnBeforeItsFeedersLoseTheirLastMode`, `TestAZoneServesNoSwitchThatItsPlanNoLongerLogs` |
| The keys of an amended deployment of 253d071, restored alone, made another deployment, whose agents set their logs aside | With no manifest the nodes were numbered afresh, and missing keys were made | Keys that come alone must be exactly those of the nodes laid out | `TestAnEarlierReleasesKeysRestoreOnlyTheNodesThatTheyAreFor` |
| `deploy` took a grid on which the leased groups of a plan of 253d071 were false | Such a plan names no grid, and only its defaults were proven on the one given | The grid must be the one that the deployment holds, unless the plan fails on that, or a rollout of that release has just left an older one | `TestAnEarlierReleasesPlanTakesNoOtherGridThoughItsDefaultsSuit` |

Proving every group of an old plan was the other way. It lost because such a plan can miss today's bounds by a hair on its own grid too, which says nothing of the grid.
