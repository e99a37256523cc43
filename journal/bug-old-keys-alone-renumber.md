# 253d071's keys alone pass after an amendment that added something

**Found by** an independent test of the operator's tools. Only `site/keys` was put back, against the manual. `deploy` numbered the nodes by the grid, and a hold passed to the relay that had been added.

**Cause.** That release's keys name only nodes' numbers. An addition leaves no gap among them, so the guard that catches a removal sees nothing.

**No fix was made.** The keys, plan and inventory are those of a deployment that was installed with that relay, for which the manual promises this restore, and that release's disks name no equipment either.
To refuse one is to refuse both. Keys that this release has written carry the numbering. `TestAnEarlierReleasesKeysAloneRenumberNothingAfterAnAddition` is expected to fail.
