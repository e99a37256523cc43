# More holes in the changes of plan

**Found by** an independent test of the fixes for changes of plan, and the last two by one of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A site was removed under a hold that came just after step 1, once the API had restarted | The check after `stop-agents` read the API's last view of each zone, and took an empty one for "no hold, no mode" | Before the first step with no way back, a zone that the API has never heard is unheard | `TestAnAPIThatHasRestartedVouchesForNoStoppedZone` |
| Two copies of an earlier release's folder became two deployments, if one began with `keys revoke` | The name came from the keys after the command had changed them | Any command names it first, from the keys as it finds them | `TestAnEarlierReleasesFolderIsNamedBeforeItsKeysChange` |
| With the API's machine replaced in mid-rollout, only `--unchecked` went on. An amendment refused the new host outright | A mended inventory reached only the new plan's files, and the checks run on the old plan's | A new host goes into every file at once, those kept for the way back too. A second test found that this had missed the time before step 1 | `TestAMachineCanBeReplacedAtAnyStepOfAChange` |
| A withdrawn transfer kept its file when the inventory was mended | Mending had its own list of who has the new plan | It shares the steps' list | `TestAWithdrawnTransferTakesUpAMendedInventory` |
| With `EPOCHRELAY_API` left at a rehearsal's, a step passed while the real agents ran | The check compared only the plan's digest | The API states its deployment, and the check compares that | `TestAStepIsNotCheckedOnAnotherDeployment` |
| After a rollout by af57824, the upgrade's `deploy` took only the wrong grid | That release's manifest does not say that a rollout has finished | The plan that it left staged does | `TestTheFirstReleasesRolloutIsKnownByWhatItStaged` |

The API could have stored each zone's last view instead. That lost because its machine may be the one that is replaced, so the question would still be needed.

The old plan was not laid out again on the mended inventory, since an amendment's inventory has no devices for what goes.
