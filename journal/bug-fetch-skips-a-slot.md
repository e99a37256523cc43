# The manual's fetch could leave a hold out of a backup

**Found by** an independent test of backups, on real processes.

**How it showed.** A hold was confirmed in the same second as the last fetch. Later backups exited with 0, and lacked it.

**Cause.** A slot never changes its size, and `rsync -a` compares whole seconds, so it skipped the slot until that was written again.

**Fix.** The manual fetches with `rsync -ac`, which compares contents. `backup` cannot tell a skipped file from an idle one.

**Cost.** Each fetch reads the whole record at both ends.

**Test.** `TestTheManualsRepeatedCopiesCompareContents`.
