# A relay's restart was recorded as its fallback

Found by an independent test of the clients, on real processes.

**How it showed.** A leased relay lost power for 10 s. The record then said `fallback`, with a `since` 14.7 s before the relay came up, and no doubt.

**Cause.** The node named and dated the move by the relay's timer, whether or not it had been able to read the relay meanwhile. That suits only a node that was frozen.

**Fix.** After a failed reading the mover is `unknown`: `TestADeviceThatCouldNotBeReadIsNotSaidToHaveFallenBack`. An `unknown` or `outside` move, whose time is an estimate too, is dated by the
reading that found it: `TestAMoveThatNobodySawIsDatedByTheFirstReading`. The estimate still decides which group is given, with doubt, for a time in the gap.

**Cost.** A true fallback behind a broken link is `unknown` too. No format changed.
