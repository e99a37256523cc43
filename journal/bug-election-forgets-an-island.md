# An election forgot an island

**Found by** an independent test of modes.

**How it showed.** A feeder on its way from fast trip to a formed island went back to fast trip, once the island's node was down and the leader had changed. If only the node restarted, relays switched a hundred times a second.
Alarms for an island vanished with the leader, and `--already` could be called saved with no agent running. A tie that normal covers raised no alarm when it was closed by hand.

**Cause.** Only the leader's memory had a switch's position. Without it the leader guessed from the phase, and leaving fast trip looked like leaving the island.

**Fix.** [The log has the position](switch-state.md), and each change of it is a new status. The alarms go by the log.

**Tests.** `TestAFormedIslandOutlastsItsNodeAndItsLeader`, `TestRelaysRestWhileAFormedIslandsNodeCannotReadIt`, `TestASwitchWithNoModeIsUncoveredUntilItHasItsPermit`.
