# A dead zone kept another feeder from its latch off

**Found by** an independent test of connectors.

**How it showed.** One SCADA request latched on a feeder whose zone had just died, and latched off a sound one. Both got status 18, and the sound one stayed in fast trip.

**Cause.** The two orders went in turn, and the first used up their 4 s.

**Fix.** They go side by side, unless one feeder is in both.

**Cost.** None.

**Test.** `TestADeadZoneKeepsNoOtherFromItsLatchOff`.
