# A backup saw a faint fault that its primary took for reverse

**Found by** the sweep of random grids, on seed 9900082, in `plan`'s own table. It is still open.

**How it showed.** 5 MW of inverters lie behind a delta-wye bank. A ground fault of 41 ohms there, where 8.8 is stated, left every phase reverse at the primary.
The load between the relays turned one phase forward at the backup: 82 A against a pickup of 78 A.

**Cause.** `turning`, in `bounds/excess.go`, takes export to leave the primary another phase that is forward, as in a fault between two phases. Behind such a bank the phases carry the fault as 2, 1 and 1, and none need be.

**Not tried yet.** The backup's pickup could be kept above all the export beyond such a bank. That would also raise it for every service transformer with solar, so it needs a closer bound: the largest current at the edge of the sector.

**Test.** `TestABackupSeesNoFaintFaultThatExportBehindADeltaHidesFromItsPrimary`, marked.
