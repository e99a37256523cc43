# After an election, visits that changed nothing held up a fast trip

**Found by** the search. People visited slow relays as a fast trip began, and the leader was replaced. A recloser with no side step reclosed for 8.5 s after they had left.

**Cause.** In an open change, a visited relay's group is logged as the person's choice. A node that no grant has moved since it started may have adopted a person's group, so a leader believes the log over it.
The exception, that this boot had shown the group as the zone's before, was known only to the leader that had heard it. Its successor asked for a release of each relay.

**Fix.** While a change is open, the leader tells such a node the group that it has had as the zone's. The node repeats that to later leaders, until it restarts or its standby takes over.

**What lost.** Having the node vouch by itself that it had the group before the visit. A node that restarts after one person's choice, and sees another's idle visit, would then undo that choice.
`models/person` shows it, as `OWN_IS_A_LEADERS_WORD`. Logging the fact would have needed the node's boot in the log.

**Cost.** In an open change, grants to a relay that has not moved since its node started are sent in full. If the leader dies before any has arrived, a release is needed as before.

**Tests.** `TestVisitsThatChangeNothingHoldUpNoFastTripAfterAnElection` and `TestAnIdleVisitToARestartedNodeEndsNoEarlierChoice`.
