# Power cuts undid removals, spoiled new slots, and lost over 10 s of record

**Found by** an independent test of power cuts, on real processes, with ext4 and XFS.

| How it showed | Cause | Fix |
|---|---|---|
| A finished commissioning counted as cut short, and the next failed a sound relay. The staging folder came back with retired keys | Removals were not synced | `files.Remove` syncs the folder |
| A cut in an agent's first start had a sound disk called damaged | A slot was made under its name, and filled afterwards | It takes its name once it is whole |
| A line 10.7 s old was lost | Only a write synced, and a quiet leader writes every 5 s | A sync that is due brings a mark of its own |

The same search found that the end of a day's file, and a copy that is set aside, were never synced. Both are now.

**Cost.** One more sync for each command that writes a folder, and two for each new slot. None is on the path of a move.

**Tests.** `TestANewSlotIsWholeWhenItTakesItsName` and `TestAQuietLeadersLastLinesAreSyncedInTime`. The removals were checked only by cutting the power of a file system in an image.
