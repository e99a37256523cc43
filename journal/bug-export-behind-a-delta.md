# A backup saw a faint fault that its primary took for reverse

**Found by** the sweep of random grids, on seed 9900082, in `plan`'s own table.

**How it showed.** 5 MW of inverters lie behind a delta-wye bank. A ground fault of 41 ohms there, where 8.8 is stated, left every phase reverse at the primary.
The load between the relays turned one phase forward at the backup: 82 A against a pickup of 78 A.

**Cause.** The forward sector has two edges, and `turning`, in `bounds/excess.go`, bounds only the leading one. Export takes a fault's most lagging phase to the other, and no phase need then be forward at the primary.
We first blamed the bank. True currents showed the same with none: 86 A at the backup and nothing at the primary, for 266 ohms between two phases. Of 60 small generated utilities, 6 had a true current outside the bounds.

**Fix.** `bounds/export.go` gives each such pair one more link. At that edge a current is √2 times its lagging part, which makes it 0.52 of the export for a fault between phases, and 0.9 behind a bank that shifts them or returns the residual.
The reactance to the sites and to the weakest bus raises both. Each site counts by its cap, so leased groups keep their gain.

**Checked** by sweeping the resistance in 5% steps on 348 random grids with export, and 100 times on the first. The grids of the generated utilities, `varied` and `joined` had no current outside the links.
Four of the 122 `grown` and `crowded` did, by 2 to 55%. Each has a small export, and we take them for the leading edge, where `turning` leaves part of the current to the primary's own pickup. No plan of theirs was searched for a failure there.

**A wrong guess.** A first attempt solved a range of resistances, asked for 282 A, and was taken out because the grid lost its plan. That grid does lose it: the backup truly sees 126 A while its primary sees 35 A,
and is sure of only 102 A in a fault that it must clear. At 5 ohms it has a plan.

**Cost.** On seed 7, 57 rows of the plain utility's table and 249 of the mixed one's change, and neither mean time does. The mixed one loses one restoration of 83, by 0.05 s.

**Tests.** `testbed/trial/turned_test.go`.
