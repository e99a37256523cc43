# `scripts/real-clock` seemed to hang

**Found by** running the script before a release. It passed 17 packages, and then printed nothing for ten minutes in `internal/testbed/emulate`.

**Cause.** Nothing hung. That package's tests run in virtual time, and under `EPOCHRELAY_REAL_CLOCK` the same tests sleep for real.
Three newer ones played their cases one after another: 71 moments at which an owner writes, nine faulty timers, and three lost writes with a minute's wait each.

**Wrong guess.** `TestADeadGatewaysTimeEndsNoLimitOfAnOwners` was blamed, since it was still running after 14 s. It sleeps 75 s by design, and ends in 78 s.

**Fix.** Those cases run side by side (`besideOthers`), with the same moments, waits and assertions. The package takes 234 s on the real clock with `-parallel 32`.

**Test.** The script itself. No test in CI can show it, since only the wall clock differs.
