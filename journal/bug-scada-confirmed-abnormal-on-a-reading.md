# SCADA confirmed a declaration on a reading, and an earlier control then undid it

**Found by** an independent test. The agents' disks stalled, and a latch off timed out. The master gave the opposite, and got status 0 at once. The release then landed, and the feeder was not abnormal. The same happened the other way round.
The test also latched 120 such outputs at once beside slow disks. The API refused 24 as busy, and they were never sent.

**Cause.** The outstation sent no order if a reading already looked right. A reading lacks what the leader has yet to certify. A refusal as busy was final.

**Fix.** A latch on always declares under a new id, which no earlier release can name, and then releases the outstation's older ones. A latch off first has the log take a release of nothing, whose answer lists what stands after all earlier orders.
An order that is refused as busy is repeated until the control's time is up.

**Cost.** A control takes two orders, and a repeated latch on shows in the record as a declaration and a release.

Test: `TestAConfirmedControlOfAbnormalOutlastsAnEarlierOneThatTimedOut`.
