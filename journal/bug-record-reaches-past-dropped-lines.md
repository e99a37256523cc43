# The record reached past the lines that a full disk had dropped

**Found by** an independent test of the record, on a real disk that stayed full while over 10,000 lines gathered.

**How it showed.** A hold had moved three relays in the dropped lines. For a time 19 s after those, the record gave the old group with no `doubt`, or said that the feeder was not held.

**Cause.** The dropped lines became one `lost_since`, and the state was repeated only when the disk had room, after all that had gathered since.
So the marks in between extended the last word and the last epoch from before the loss. Only the header stopped that, and a search in a large file may not read it.

**Fix.** Dropping lines begins a stretch, as a jump of the clock does, and repeats the state at once. Nothing vouches for a time outside its own stretch. The format is unchanged, and files that were written before keep the flaw.

**A wrong first try** dated each repeated word from the loss. `TestFailingDiskLosesABoundedSpanAndSaysSo` then had a needless doubt. The words are true as they stand, so they are repeated unchanged.

**Test.** `TestWhatADiskHasDroppedIsNotTakenForNoChange`.
