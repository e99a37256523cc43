# A slow inverter is limited again after 15 s, and another is tested for ever

**Found by** independent tests. With all agents dead, an inverter was freed at 12 s, and limited again at 17 s. One that shows its limit in two models never passed the test of its timer.

**Cause.** The driver wrote a limit of at least a second, however long its command had waited. And a limit that ended between the requests for two models looked like an owner's.

**Fix.** A command says by when its limit must have ended, and the driver sends none that could last longer, going by the inverter's last answers. The last seconds of a promise are not written at all if their readings would put the lift off. A timed limit that newly appears in another model is read again.
A limit is also dated from when it left, so a sound inverter is no longer said to have lost it early. Its output is not judged across a gap between two limits.

**Cost.** A very slow inverter may lose its limit a second sooner.

**Tests.** `TestALimitThatWouldOutlastItsLeadersWordIsNotWritten` and `TestALimitThatEndsBetweenTwoModelsIsNoOwners`.
