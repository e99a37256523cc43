# A backup restarted the old plan on loaded relays

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The last backup of the deployment's folder was put back after `load-relays`. Every node started, and the gateways selected the old default's number, which was now the head's fast trip.

**Cause.** A node learns of a plan only by starting on it, and no gateway does until `change-sites`. Each had seen its fence, but a folder without one looked like `rollout abandon`.

**Fix.** A relay's gateway keeps its fence in its data folder. Only a later plan ends it, or the same fence marked as lifted, which `abandon` leaves in the machine's folder.
Fences are numbered, so an earlier abandonment lifts no later one. The test is `TestABackupThatIsPutBackInMidRolloutLiftsNoFence`.

**Transfers.** A second independent test then had leave to close a tie that the old defaults covered and the loaded ones did not. Switchgear now remembers its fence too.
A fence cannot stop a tie that needs no agent's word, so a withdrawn transfer's node keeps the fence only to refuse a start on the old plan. Having the API ask the relays' gateways would have failed whenever those were stopped.
The tests are `TestABackupGivesAWithdrawnTransferNoOldPlanBack` and `TestABackupLiftsNoFenceOfSwitchgear`.

**Cost.** After such a restore the zones have fixed settings until the change is begun again and finished, even if no relay was loaded.

**Left.** The restored folder does not know that relays were loaded, so it would let the second try be abandoned. A gateway that loses its data folder too forgets its fence, as it does [its plan](bug-begin-and-clocks.md).
