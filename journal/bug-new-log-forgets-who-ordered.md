# After a restore, the history named nobody for a fast trip with no id

**Found by** an independent test of restores, on real processes.

**How it showed.** The order outlasted the restore, but its `by` and `reason` were empty from then on.

**Cause.** A new log took over that order's mode, and not its note.

**Fix.** It takes the note too, from the log that is left or from the API, whichever is later. The note is marked, so that it makes no event and is never taken for a new order.
It names its author only while that mode is still the last with no id, since the relays may be found in another. A lost order may have given the same mode again, as an independent test of this fix showed. So the reason now begins with that doubt.

**Cost.** One more note in a new log.

**Tests.** `TestARestoreKeepsWhoOrderedAMode`, `TestAnAPITellsANewLogWhoOrderedItsMode` and `TestAnOrderThatEndedAfterItsBackupNamesNobodyLater`.
