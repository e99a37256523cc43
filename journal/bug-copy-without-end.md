# An agent copied one file of the record without end

**Found by** playing 1,000 fresh seeds of `TestEveryAnswerOfTheRecordIsTrueOrInDoubt`. Seed 1167 never ended, and one agent made thousands of copies of the same file.

**Cause.** An agent lists a peer's copies, and then fetches each by name. The peer had meanwhile set that copy aside, since its original's disk was lost, and given the name to a longer one.
What came reached the listed size with another past. So the file still counted as missing, and was begun again under a new number. Nothing else refreshed the list. On a real link that would have filled the disk.

**Fix.** A fetch that reaches the listed size with another past lists that day again. Dropping the file instead would let `RecordBehind` end without it.

**Not shown on real processes,** where the window is one round trip. The seed runs the deployed agents in virtual time.

**Test.** `TestACopyThatIsSetAsideOnceListedIsFetchedOnce`.
