# A rollout that was lost after `change-sites` could not be finished

**Found by** an independent test of restores, on real processes.

**How it showed.** The API's disk had survived, and it refused the restored folder as an older one. With no API, every step exited with 2.

**Cause.** Each node refuses a plan that it has been taken from. That keeps old groups from loaded relays, but the API chooses no group.

**Fix.** An API takes an older plan from a folder that has been restored since. Other nodes still refuse it, and are named with `--unheard`.

**Cost.** None.

**Test.** `TestARolloutThatWasLostAfterChangeSitesCanBeFinished`.
