# A switch was known by its place in a list

**Found by** two independent tests of the operator's tools.

**How it showed.** A rollout whose grid listed the same transfers in another order gave one tie's permit to another, and crossed the API's interlock.
One that renamed a tie finished, and the agents refused their disks. Feeders that got their first mode under a closed tie went to fast trip under it.

**Cause.** `Plan.Fits` compared the names of sites and relays only. A log from a plan without modes serves no switch.

**Fix.** Transfers and islands are compared by name, as sites always were, and `begin` also refuses one that gets other feeders. All of this is before anything stops.
A transfer whose permits are about to be logged is withdrawn in step 1, so the log is right to have none.

**Tests.** `TestATransferKeepsItsNumberAndItsName`, `TestATransferIsWithdrawnBeforeItsFeedersGetTheirFirstMode`.
