# A tie in fast trip beat fuses, and did not say so

**Found by** a trial of fresh `crowded` grids.

**How it showed.** In a restoration for a fire day, the supplier's relay trailed a fuse of the other feeder by 0.036 s. The mode did not list line fuses among what it gives up.

**Cause.** That list was copied from the feeder's own fast trip, and it had no fuse of its own.

**Fix.** The list also goes by the fuses that the feeder reaches across the tie. No setting changes.

**Test.** `TestASupplierInFastTripSaysThatItBeatsFusesAcrossItsTie`.
