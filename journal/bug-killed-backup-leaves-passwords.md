# A killed backup left devices' passwords behind

**Found by** an independent test of backups.

**How it showed.** Where `site` was full or read-only, `backup` tried its restore in `TMPDIR`. If it was killed, the inventory and the relays' configurations stayed there until the next backup.

**Cause.** The trial left out keys and tokens, and no other secret.

**Fix.** It writes only the site's files, and outside the site each password has a stand-in.

**Cost.** None.

**Test.** `TestATrialOutsideTheSiteWritesNoPasswordThere`.
