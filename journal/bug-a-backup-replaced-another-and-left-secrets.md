# A backup replaced another, and left secrets behind

**Found by** a reader who followed the manual, and by an independent test.

**How it showed.** A second `backup` with the same `--out` replaced the first without a word. With a read-only `site`, the trial restore wrote the API's `privkey.pem` and `client.secret` into `TMPDIR`, where a kill left them.

**Cause.** The output was replaced like any other. The trial had a list of what to leave out, by the endings of names.

**Fix.** The earlier file is renamed, once the new one has passed its trial. Refusing lost: a nightly script with one name would have made no backup from then on, and might have gone unnoticed.
Outside `site`, the trial writes only the files that `deploy.NeededToRestore` lists.

**Cost.** A script that always uses one name now piles backups up, as the changelog says.

**Tests.** `TestABackupKeepsAnEarlierOneOfItsName` and `TestATrialOutsideTheSiteWritesNoPasswordThere`.

## What later tests found

- The first fix renamed the earlier backup before the last bytes of the next were on disk, so a full disk left no file under the name. Test: `TestAnEarlierBackupKeepsItsNameIfTheEndOfTheNextCannotBeWritten`.
- `backup` read the shared log again for each agent, which came to 18 GB at 300 zones. `disk.Reader` reads it once, and again only for slots that are newer. Test: `TestAReaderReadsAWritersFolderAgainOnlyForALaterWrite`.
