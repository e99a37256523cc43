# A search of the record passed what lay before a repeated state

**Found by** an independent test of an old lead, on a feeder of 300 relays whose leader could not write for 3 s.

**How it showed.** `ctl record` said `not_recorded`, or `held_unknown`, for times that the file held. That came and went as the file grew. No wrong group was seen.

**Cause.** After a failed write the leader adds a header and repeats its state, with the old times. A search bisects the file by the latest time in each 32 kB, and took the state to be shorter than that.
From about 125 relays a probe can lie wholly within it, and sends the search past the lines before.

**Fix.** Having bisected, a search looks back 1 MB for a header. If the lines before that already reach its time, it bisects those. The format is unchanged.

**A wrong first try** ended that probe at the header's key. The start of its line, whose time is later than the lines that follow, then counted as an entry. `TestLinesThatWaitedForAFullDiskAreFound` caught it.

**Test.** `TestAStateThatIsRepeatedInMidFileHidesNothingBeforeIt`.
