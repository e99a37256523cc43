# Seeds 214 and 250 of `slow-inverters` broke P4

**Found by** [a review of the checker](what-the-checker-excuses.md), which left them untraced.

**How it showed.** At 9c82d2f6 two relays took a faster group about 0.6 s after their inverters had obeyed.

**Cause.** In both seeds a site fell twice within the second that its inverter takes. Its node did not read the inverter when the first fall was obeyed. That is [a bug that was found separately](bug-obeyed-limit-seen-late.md).

**Fix.** bf1158e1. Both seeds fail on the commit before it, and pass on it. Seeds 200 to 299 all pass now.

**Test.** `TestRegressions`, as the case `two-falls-within-one-obeying`.
