# A backup tripped first on a fault of three phases to ground

**Found by** an independent test with a solver of its own.

**How it showed.** On lines that are not transposed, a backup's reverse ground element tripped 0.24 s before its primary. It took no site and no failure. A forward ground element could also run while the primary took the residual for reverse.

**Cause.** Heavy phase currents induce a residual voltage in the lines behind a relay, so a small residual current can have either direction. Neither the proof nor the trials solved `all-phase`, which has just such a residual.

**Fix.** `bounds/induced.go` bounds the residual that can seem reverse: the induced voltage over the impedance behind the relay. That holds for any place and resistance. A reverse element must not pick up below it, and a backup's ground element must trail the primary's phase element there.

**Cost.** Ground pickups rise on light feeders with ties: from 42 to 104 A on average, on 100 of the new family's grids. None of them lost a plan, a transfer or a mode. Transposed lines are not affected.

**Test.** `TestNoInducedResidualTripsABackupFirst`. Every trial now takes half of its three-phase faults to ground. Before the fix, 40 of those 100 grids failed.
