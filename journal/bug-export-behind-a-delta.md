# A backup saw a faint fault that its primary took for reverse

**Found by** the sweep of random grids, on seed 9900082, in `plan`'s own table. An independent test of the proofs then showed it with two relays and no bank.

**How it showed.** 5 MW of inverters lie behind a delta-wye bank. A ground fault of 41 ohms there, where 8.8 is stated, left every phase reverse at the primary.
The load between the relays turned one phase forward at the backup: 82 A against a pickup of 78 A.

**Cause.** The forward sector has two edges, and `turning`, in `bounds/excess.go`, bounds only the leading one. Export takes a fault's most lagging phase to the other, and no phase need then be forward at the primary.
We first blamed the bank. True currents showed the same with none: 86 A at the backup and nothing at the primary, for 266 ohms between two phases. Of 60 small generated utilities, 6 had a true current outside the bounds.

**Fix.** `bounds/export.go` gives each such pair one more link. At that edge a current is √2 times its lagging part, which makes it 0.52 of the export for a fault between phases, and 0.9 behind a bank that shifts them or returns the residual.
The reactance to the sites and to the weakest bus raises both. Each site counts by its cap, so leased groups keep their gain.

A first version added the load between the relays in full, and two rural feeders with 5 MVA machines lost their plans. That load is at a right angle to the current or more, and now counts so.
A third still lost its plan, though no true current came near the bound. A running machine takes much of the fault's lag, so where only one lies below the primary, that lag is now solved.
An independent test of the fix then showed that it left out load below the primary that lags by more than the fault: 2,300 kvar beside 7 MW of solar gave 280 A against a pickup of 252 A. Such loads and reactors now add their share.

**Checked** by sweeping the resistance in 4% steps on the plans of 534 small random grids. Five had a backup that led without the link, none has with it, and none lost its plan.
A like sweep of the links themselves, on 348 grids, leaves six with a true current outside them, by 2 to 56%. We take those for the leading edge, where `turning` leaves part of the current to the primary's own pickup.

**A wrong guess.** A first attempt solved a range of resistances, asked for 282 A, and was taken out because the grid lost its plan. That grid does lose it: the backup truly sees 126 A while its primary sees 35 A,
and is sure of only 102 A in a fault that it must clear. At 5 ohms it has a plan.

**Cost.** On seed 7, 24 rows of the plain utility's table and about 200 of the mixed one's change, and neither mean time does. The mixed one loses one restoration of 83.

**Tests.** `testbed/trial/turned_test.go`.
