# A power cut emptied the files that had just been copied

**Found by** an independent test of power cuts, on real processes, with ext4 and XFS.

**How it showed.** A cut within 30 s of "copy and reload" left every configuration and key empty, and no node started. A cut soon after a restore emptied the restored record on every agent.

**Cause.** `rsync` syncs nothing, and nodes synced only what they had written themselves.

**Fix.** A node syncs its files and their folder before its start or reload is done. `serve` does so for stopped and removed nodes too.
An agent syncs its whole data folder if its state is missing, restored or a copy. The manual's steps have a `sync`, for the programs, the units and the passphrase.
`syncfs` lost, since it would make a start wait for every other program's writes.

**Cost.** Up to six syncs of clean files for each start or reload of a node, off the loop. A revocation does not wait for them. A restored agent syncs each day of its record once.

**Test.** `TestWhatWasCopiedToAMachineIsOnDiskOnceItsNodesRunOnIt` asks the kernel for the files' dirty pages.
