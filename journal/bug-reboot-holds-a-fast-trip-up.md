# A reboot held a fast trip up for 30 s

**Found by** a reading of the limits that had been added since eb9f02d.

**How it showed.** The machine of a relay with neither `direct` nor a pass rebooted, with its feeder at rest. A fast trip then waited for 30 s, where eb9f02d did not wait.

**Cause.** [An earlier fix](bug-forgotten-with-a-memory.md) made a node wait whenever its folder might be an image, since a new leader knows of no held copy. But a leader that heard the node's last life does know.

**Fix.** Such a leader says so, if the last report showed no cause for a write that needs no grant. The node then does not wait, if its folder has its place.
That leader may have been deposed. So for 30 s the node heeds each new one, and does not call its folder complete.

**Cost.** A bit in a grant. [Other waits stay](bug-waits-without-direct.md).

**Tests.** `TestARebootUnderALeaderThatKnewTheRelayHoldsNoFastTripUp`. `TestAHeldMoveOutlastsBothAnImageAndItsLeader`, `TestARebootedNodeHeedsEachLeaderOfItsFirstHalfMinute` and `models/held` guard the rule.
The model has no deposed leader, and the search's nodes do not notice a reboot.
