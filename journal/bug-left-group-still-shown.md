# A relay that had left fast trip was still shown in it

**Found by** an independent test of connectors.

**How it showed.** Another client changed `ActSG`, with no signal for local control. For one write bound the feeder still showed `fast-trip`, while its head reclosed.

**Cause.** A group that may be ahead of its settings was no reading, so the node said nothing, and its last report stood.

**Fix.** Unless its own selection or a fallback explains the new group, the node reports at once that the group is unknown.

**Cost.** None on a move.

**Test.** `TestAGroupThatARelayIsSeenToLeaveIsNotVouchedFor`.
