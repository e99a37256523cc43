# A backup could still succeed, and not restore

**Found by** a review of the fix for backups that could not be restored.

**How it showed.** `backup` replaced the last good file, and `restore` then gave out nothing, if a node's file in `site` was read-only or had lost its port. A file that was damaged during the backup went unseen too.

**Cause.** `backup` judged `site` by its own list of what a restore needs, before it took the lock. That list was a second copy of the rule.

**Fix.** The bytes of the new file also go through `restore`'s own code, which decrypts, unpacks and replaces the keys. The file takes its name only if that misses nothing. `restore` makes each file writable by its owner.

The trial is in a hidden folder of `site`, so no secret lies anywhere new. The record is read, and not written out.
If `site` is full or read-only, it uses a private temporary folder. An independent test found live keys there after a kill, so it now gets no key or token.
A kill can still leave devices' passwords there, until the next backup.

**Cost.** A backup takes a restore's time for `site` more, and twice its room for that while. Two backups of one `site` cannot run at once.

**Tests.** `TestABackupThatCannotBeRestoredReplacesNoEarlierOne` and `TestASiteWithAReadOnlyFileIsRestored`.
