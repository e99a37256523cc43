# A backup saw a faint fault that its primary took for reverse

**Found by** the sweep of random grids, on seed 9900082, in `plan`'s own table. It is still open.

**How it showed.** 5 MW of inverters lie behind a delta-wye bank. A ground fault of 41 ohms there, where 8.8 is stated, left every phase reverse at the primary.
The load between the relays turned one phase forward at the backup: 82 A against a pickup of 78 A.

**Cause.** `turning`, in `bounds/excess.go`, takes export to leave the primary another phase that is forward, as in a fault between two phases. Behind such a bank the phases carry the fault as 2, 1 and 1, and none need be.

**Tried.** Faults beyond the bank were solved over a range of resistances, for the largest current that export can take to the edge of the primary's sector while no larger one stays inside.
The backup's pickup was kept above that. It asked for 282 A where the grid's weakest fault gives 102 A, so the grid lost its plan. Whether a true fault needs so much was not checked, and the bound was taken out.
The next step is to compare it with true currents, and to let the primary's smaller forward phases count.

**Test.** `TestABackupSeesNoFaintFaultThatExportBehindADeltaHidesFromItsPrimary`, marked.
