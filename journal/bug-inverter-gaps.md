# Four ways in which an inverter's limit was misjudged

**Found by** an independent test of connectors, and a review of the fixes to inverters.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a long `timeout_ms`, a silent inverter kept its cap for that long and 2 s more | The 2 s began only when the request timed out | The driver tells its node of any request that is 2 s old | `TestASilentInverterIsMissedInTimeWhateverItsTimeout`, `TestASiteRecantsAsSoonAsItsInverterIsCalledSilent` |
| A restarted node counted on a low limit while a converter held a higher one | Held writes were kept only in the process | Without `direct`, any life but the first assumes a held lift. No disk is sure to have the last write, so nothing is stored | `TestAHeldLimitIsAllowedForAfterARestart` |
| A held write of the driver's own, to tidy up or to test the timer, ended a later limit | Only the node's limits were waited for | Without `direct`, no limit counts for 30 s after either fails | `TestNoLimitCountsWhileAConverterMayHoldTheDriversOwnWrite` |
| Where model 704's countdown always reads 0, the node took its own limit for the owner's, and left its timer to end the owner's next | A countdown of 0 meant that no timer runs | One that has never run, and reads 0 just after the node's own write, is ignored, also by later lives. The timer's test still applies | `TestALimitWhoseCountdownReadsZeroIsNotTakenForTheOwners`, `TestARestartKnowsItsLimitThoughTheCountdownReadsZero` |

**Cost.** Without `direct`, a limited site counts at nameplate for 30 s after its node restarts. An inverter that takes over 2 s to answer counts at nameplate.
