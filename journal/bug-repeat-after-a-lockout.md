# A script's repeat closed a switch after a lockout

**Found by** a review of the manual, whose limits contradicted its promise that every order can be repeated safely.

**How it showed.** A transfer timed out with its section open. A lockout came and went. The script's repeat, with a new ticket, closed the tie. So did one with the same `Epochrelay-Order` and a new date.

**Cause.** An order with no `Epochrelay-Given` counted as given at its ticket, and a known key was dated afresh.

**Fix.** An undated order may be of any age, so it does not start switchgear that another hand, a hold, a gap in the readings or a restart has stopped since its last order. A repeat under a known key is as old as its first arrival.

**Cost.** A script must date the order with which it restarts such switchgear. `ctl` and the console always did. The tests' own client now dates its orders to switches, as they do.

**Test.** `TestAScriptsRepeatClosesNothingAfterALockout`.

**An independent test of the fix** found that a repeat still revived a request that a hold or a fast trip had stopped. That stop is now dated too: `TestARepeatRevivesNoRequestThatAHoldHasStopped`.
