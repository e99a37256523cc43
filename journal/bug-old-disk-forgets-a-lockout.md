# An old disk forgot a lockout

**Found by** a review of this journal, and then reproduced in the protocol's tests.

**How it showed.** An open switch was locked out while its node was cut off. The node restarted on an older disk, and another switch then restored that line.

**Cause.** A starting node took the cause of an opening from its disk and the logs. Neither need have the last lockout, and one can also come and go while no node runs.

**Fix.** A switch that is found open counts as locked out until it gets an order. The node no longer stores its state at all.

**Cost.** If such a node restarts, its switch must be withdrawn or asked for before others on its line move, even if it had only followed one of them.

**Test.** `TestALockoutThatAnOldDiskHidesStillBarsARestoration`. One case of `TestASwitchFollowsAnotherThoughItsZoneHearsOfThatLate` had required the bug.
