# A copy of an agent's own slots that was one write old passed for the newest

**Found by** a reading of [the same bug in the shared log](bug-a-kill-made-the-shared-log-look-old.md).

**How it showed.** With a process for each node, a folder was put back by `rsync -r --inplace` after one more write. The agent trusted it.

**Cause.** Only the older file had changed, as after a write that is cut short.

**Fix.** An agent's store that has no writer keeps a `progress` file too, by the same code. A store with a writer removes an old one when it writes both slots anew.
Doubting every older file that has changed was no option: a loss of power in mid-write leaves the same, on every server at once.

**Cost.** One more write to the cache for each save, and one more open file, with a process for each node. Any start looks for the file.

**Tests.** `TestACopyOfANodesOwnSlotsThatIsOneWriteOldIsNoticed` and `TestALateWriteToANodesOwnSlotsIsToldFromAWholeFolderThatWasPutBack`.
`TestATornWriteIsNoDamageButAFlippedBitInItIs` tears a write after the fact, so it now takes that write's note back too.

**Found in that fix,** by an independent test. Agents whose disks were full as they were upgraded could not make the file, and so saved nothing. A store now goes on without it, as earlier releases did, and tries again at each write.
Until then a copy that is one write old can pass. Test: `TestAStoreThatCannotMakeItsProgressFileGoesOnAndMakesItLater`.
