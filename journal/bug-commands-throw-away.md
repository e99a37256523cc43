# Commands threw away what was stored

**Found by** two independent tests of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second `deploy` cost 110 days of record | Configurations were written anew, and nothing could set `record_days` | The inventory has the key, and a value that is there is kept | `TestTheDaysOfTheRecordOutlastEveryCommand` |
| A refused `amend` replaced the running plan in its output | It saved before it had checked the inventory | `Prepare` checks everything and writes nothing | `TestARefusedAmendmentLeavesItsOutputAlone` |
| A backup of `site/keys` could not be used | `deploy` refused the folder, and the roster and the deployment's name were elsewhere | The manifest is kept beside the keys too | `TestACopyOfTheKeysRestoresADeployment` |
| Older keys stopped a rollout after its relays were loaded | Keys were first checked when they were issued | They are checked at the start, and can be revoked at any step | `TestOlderKeysAreRefusedBeforeAnythingStopsAndCanBeRevokedAfter` |
| Renaming the API's machine replaced its tokens | They were deleted with the old folder | They follow the API | `TestTheTokensFollowTheAPIToAnotherFolder` |
| A revoked token outlived a refused reload | Only a whole new set of credentials replaced it | Every reload ends it | `TestARevokedTokenEndsThoughTheReloadIsRefused` |
| A revocation that a node had not taken looked done | The units sent a signal, which cannot fail | They ask over a socket, and get the outcome | `TestAReloadThatFailsIsNoSuccess` |
| An API that `deploy` had dropped came back with its old key | Only an amendment gave up the keys of what went | Both do | `TestTheKeyOfANodeThatDeployDropsDoesNotComeBack` |
| An inventory that counted its nodes afresh swapped relays' devices in an amendment | Nothing compared them | It is refused | `TestAnAmendmentSwapsNoDevices` |
