# A reload stopped a node before it found that it could not start

**Found by** a review of the fix for failed reloads.

**How it showed.** A reload gave an agent another plan's numbers, or a node a relay that another process had. The reload failed, and the node was left stopped.

**Cause.** The checks before a restart left out those two claims, since each also changed something.

**Fix.** The check of the numbers is apart from their listing, and the relay is claimed for a moment. Both come before the stop.

**Cost.** One small file is read in such a reload.

**Tests.** `TestAnAgentIsNotStoppedForAnotherPlansNumbers` and `TestANodeIsNotStoppedForARelayThatAnotherHas`.
