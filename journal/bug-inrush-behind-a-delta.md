# Loads behind a delta hid the residual inrush before it

**Found by** a trial of grids with a bank between two relays, made to check a lead from a reading of the bounds.

**How it showed.** 600 kVA on one phase lay before a delta-wye bank, and as much on each other phase behind it. The proof counted half of the first one's inrush as residual, and the relay tripped on it in 0.03 s.

**Cause.** Ratings were added up through every transformer, so the three looked balanced. No residual passes a delta.

**Fix.** The ground element also rides what has no delta on its way. The old sum is kept beside it, so that no setting becomes faster.

**The lead itself was wrong.** It said that `addLinks` leaves out the residual which other feeders drive, where a bank lies between the relays. There `between` keeps all of the backup's own, and subtracts none of the primary's.
Of 1,500 grids of the family `banked`, 1,261 were proven and none lost a margin. The one finding, on seed 2385, is the trial's own: it adds up inrush through a delta too, and counts a residual that cannot flow.

**Tests.** `testbed/trial/banked_test.go`.
