# A backup could stay picked up after its primary had dropped out

**Found by** a review of what the proof leaves out. No trial has met it.

**How it showed.** Sites trip in mid-fault, and the current steps down to just under the primary's dropout. The backup also carries the load between them, so its backstop runs on.

**Cause.** The proof took both relays' clocks to be held alike. But the load between them does not fall by the dropout ratio's 3%.

**Fix.** A backup's backstop or stage must start that much higher. Ample headroom already covers it, so a design that has such headroom is as before. It is then left with a tenth for growth.

**Cost.** We planned 300 plain and 100 mixed utilities of two feeders, before and after. None lost its plan or a transfer. The mixed ones have 903 modes, where they had 915. The settings changed in 88 and 94 of them.
An earlier table with little headroom can fail `verify`. An independent test found that 72 of 110 mixed and fused plans of eb9f02d do.

**The fix caused a bug,** which an independent test of upgrades found. A new backup had to trail the dropout of its primary's old default, though the old backup did not. Some running plans then had no successor.
A pair that has this flaw already may now keep it until both relays are loaded: `TestAPlanWhoseBackupOutlastsADropoutCanBeReplaced`.

On about one grid in 100 that was not enough. Its fresh plan needed the slower search, which `plan --after` never used. That now searches too if it finds no plan otherwise, for defaults that trail the old ones: `TestAnEarlierPlanWithNoReachToSpareCanBeReplaced`. Such a refusal takes longer.

Five tests had grids on the edge of a bound, and were given neighbouring ones. Their assertions are as before:

| Test | Change |
|---|---|
| The corner `capacitors-swell-a-service-fault` | It has a plan to 15 ohms, and no longer to 16 |
| `TestNoRelayLeavesItsGroupDuringARotation`, `TestOperationsOnRealProcesses` | Their grid had no room left for leases, so it no longer tried any |
| `TestARecloserTakesAnEarlyBridgeBetweenTheHeadsTwo` | Its head needs two bridges at a `primary_s` of 3, and no longer at 2.3 |
| `TestAPlanMadeAfterAnotherCanAlwaysBeReachedFromIt` | Its short sweep takes another fifth of the same seeds |

On one grid the `selective` rival now missed 0.4% of the faults in transfers. Its search had counted on real faults giving a fifth more than their bound, and now counts on less.

**Test.** `TestABackupDropsOutWithItsPrimaryAfterAStepDown` requires that the proof passes just those pickups at which real timers drop out together.
