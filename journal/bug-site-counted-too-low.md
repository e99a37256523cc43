# A permit counted a site at less than it might give

Found by an independent test of modes, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After its node restarted, a `report` site with no device counted at its old status, and for others' permits at 0 | Only silence unbound such a site, and the empty status of a new boot passed for "off" | A report with no status vouches for nothing | `TestAReportingSiteCountsAtNameplateFromItsRestartUntilItsNextReport` |
| A held site counted at its own word for others' permits | Only the assignment read holds | The caps read them too, from when a hold is taken until its release is certified | `TestAHeldSiteCountsAtNameplateForPermits` |
| `ctl permit` gave full output to a machine that an island sheds | Nothing asked | The API asks the island, refuses with `shed`, and shows a limit of 0 | `TestAMachineHasNoPermitWhileAnIslandShedsIt` |

The last is not the leader's to refuse. A site that waits stops renewing its promise and frees itself, and one under `report` control never waits at all.
