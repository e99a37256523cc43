# A large file did not vouch for a metered relay

**Found by** an independent test of the operator's tools.

**Showed as** a false doubt and the mode `unknown`, for two thirds of all instants, once the day's file had passed 64 KiB.

**Cause.** A search of a large file read 15 s to each side. The mark that extends a metered relay's word comes up to a minute later.

**Fix.** It reads on to the first line that has the relay as heard, for the mode's other relays too. It gives up 75 s on, when the relay counts as silent.

**Cost.** A search may read a minute more of a file. Moves are not affected.

**Test.** `TestALargeFileVouchesForARelayThatIsHeardOnceAMinute`.
