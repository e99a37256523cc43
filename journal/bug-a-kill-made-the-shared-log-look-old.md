# A kill made the shared log look old

**Found by** an independent test, in two ways.

**How it showed.** A server was killed while its file system was frozen, or at one moment of a start. Every state on it then counted as lost. Relays lost their passes, and on two servers of three every zone stopped.

**Causes.**

1. A write to the tail waited for the thaw. The kernel then moved the file's time, and the kill ended the call before any data was copied. The file was later than its last seal, like a copy.
2. The size of the next file went into the blob before the file was chosen. After a doubt that blob went to both files, so the smaller one claimed the larger's size and looked cut short.
   Most starts had such a doubt needlessly, since the file's time was compared with the slot's seal and not with the tail's last.

**Fix.** `put` writes the size, and the loop that mended it is gone. A writer's folder is judged once, with its tails.
No check before a write can bound when it lands, so one broken seal is excused if the inode is the same, the times of content and of change are equal, and the other file's seal is whole.
A start mends that seal before it touches the other file, or a second late write would break both.

| Put back by | Noticed because |
|---|---|
| `rsync`, `tar`, a move | The inode differs |
| `rsync -a --inplace`, `cp -p` | The two times differ |
| `cp` or `rsync --inplace` of the folder, with no times kept | Both seals are broken |
| The same, of the newest file alone | **Only if a node's own slots are newer.** It leaves the very traces of a late write |

Looking at both seals showed an older hole. If only one write followed a backup, `rsync -a` put back just that file, which then was the older one, and nobody looked at it. That now counts as a copy, for a node's own slots too.
A writer's file that is cut within its slot no longer passes for a torn write. A store also compares its files' device, so a file system that is mounted in place of its own is noticed.

**Options that lost.** Excusing any one broken seal passes `rsync -a --inplace`. Never writing to the newest file means writing all states at each flush.

**Cost.** The last row of the table. No format has changed.

**Tests.** `TestALateWriteIsToldFromACopyThatWasPutBack`, `TestNoFileOfAWriterEverHasTheOthersSize`, `TestAWritersFileThatIsCutWithinItsSlotIsNoTornWrite` and `TestNoFailedCallOrKillLosesAStateOrCallsItLost`.
