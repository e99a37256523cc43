# A backup succeeded, and lost holds or could not be restored

**Found by** an independent test of upkeep, and a review of the guards, both on real processes.

**How it showed.** A zone's agents had moved, and the nightly job still fetched the old machines. `backup` exited with 0, and the restore lacked a confirmed hold.
With one file of `site` missing or cut off, it replaced the last good backup with one that `restore` refused.

**Cause.** Any folder with an agent's name and a log counted as that agent's. And `backup` copied `site` unread, while `restore` had to read all of it to replace the keys.

**Fix.** `deploy` counts an agent's moves, and the agent stores that count in the label of its state, where its key is named already. The label is written with the log, so the two cannot part.
A folder counts only if both are the present ones, and it is not known to be old or damaged. The key tells the moves that earlier versions made, since the manual has it revoked after each.
A removed feeder has no holds, so its folders count without a log. They used to block every backup.

One function, `Flaws`, reads all that a restore needs. `backup` refuses if it finds any. `restore` sets those files aside, names them, and gives out the rest.
`backup` has since gained a [trial restore](bug-backup-untried.md).

**Cost.** A backup reads the plan and every configuration. Between a change of keys or hosts and its reload, it needs `--partial`. The state of an agent that has moved is one byte longer.

**Left.** A folder left under an earlier version still counts if that agent's key has never been changed since.

**Tests.** `TestABackupCountsNoFolderThatAnAgentHasLeft` and `TestNoFlawOfTheSiteCostsARestoreItsLog`.
