# A kill made the shared log look old

**Found by** an independent test, in two ways.

**How it showed.** A server was killed while its file system was frozen, or at one moment of a start. Every state on it then counted as lost. Relays lost their passes, and on two servers of three every zone stopped.

**Causes.**

1. A write to the tail waited for the thaw. The kernel then moved the file's time, and the kill ended the call before any data was copied. The file was later than its last seal, like a copy.
2. The size of the next file went into the blob before the file was chosen. After a doubt that blob went to both files, so the smaller one claimed the larger's size and looked cut short.
   Most starts had such a doubt needlessly, since the file's time was compared with the slot's seal and not with the tail's last.

**Fix.** `put` writes the size, and the loop that mended it is gone. A writer's folder is judged once, with its tails.
No check before a write can bound when it lands, so a broken seal is excused if the inode is the same, and the times of content and of change are equal.

That alone also excuses a copy that is put back in place with no times kept. The first fix asked that the other file's seal be whole, and a second tester broke it with `rsync -rc --inplace`, which leaves
a file alone that has not changed. A confirmed hold was lost, where the old code had noticed. So each flush now notes how far it has come in a third file, `progress`, before it is confirmed. A late write changes one file, and a copy must change two.

| Put back by | Noticed because |
|---|---|
| `rsync`, `tar`, a move | The inode differs |
| `rsync -a --inplace`, `cp -p` | The two times differ |
| `cp` or `rsync --inplace`, with no times kept | The seal of `progress` is broken too |
| The same, of one file of the log alone | `progress` is ahead of it |

The note takes no sync, unless its flush was slow. A loss of power leaves it behind, which says nothing, and the log's last seal covers its time.

Looking at both seals showed an older hole. If only one write followed a backup, `rsync -a` put back just that file, which then was the older one, and nobody looked at it. That now counts as a copy, for a node's own slots too.
A writer's file that is cut within its slot no longer passes for a torn write. A store also compares its files' device, so a file system that is mounted in place of its own is noticed.

**Options that lost.** Excusing any one broken seal passes `rsync -a --inplace`. Never writing to the newest file means writing all states at each flush.

**Cost.** Each flush makes one more write, to the cache. A folder of an earlier release has no `progress`, and is judged strictly until its first start.
With a process for each node there was no such note [at first](bug-a-copy-one-write-old-passed.md).

**Tests.** `TestALateWriteIsToldFromACopyThatWasPutBack`, `TestNoFileOfAWriterEverHasTheOthersSize`, `TestAWritersFileThatIsCutWithinItsSlotIsNoTornWrite` and `TestNoFailedCallOrKillLosesAStateOrCallsItLost`.
