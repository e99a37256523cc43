# A dead armed node kept a change open

**Found by** a review of the journal, where it was [the price](armed-steps.md#the-price) of armed steps.

**How it showed.** A relay refused its move, and the next one's step was armed. That one's node died, and the order was taken back. The way back then never closed, though no relay had moved.

**Cause.** An armed step counts as possibly made, and only an answer narrowed that.

**Fix.** Once the grant has expired by any clock within the allowed drift, the leader looks at the moves that the step waits for. If one is known not to be made, the step had no cue.
That move cannot have been made and undone, since no leader undoes it while the step may have followed. A person can, so the rule is off once one has been seen, or any node of the zone has restarted.

Ruling the step out with no wait lost. The next order could cue it, and a new change knows nothing of the last one's grants.

**What stays.** A new leader knows nothing of an open change, and needs every relay's answer, as it does without arming.

**Tests.** `TestTheWayBackClosesWithoutADeadNodeWhoseArmedStepHadNoCue`, the two beside it, and `armed-lapses` in the models.
