# The checker's excuses were wider than their reasons

**Found by** a review of the changes to the checkers. None of these was hiding a known fault.

| It excused | Now |
|---|---|
| A relay that learned an epoch late, if the epoch named another group for it | Only if a relay of the zone has picked up since |
| A zone, for as long as one agent lost a share of its messages to the field | Only until its leader should have made way, as for a full cut |
| On real processes, an order's early end once any clock had ever been wrong | Only while the agents with the right time are no majority |
| In the trials, a relay that was blind with its own cables off | [Nothing](bug-own-cables-are-off.md) |

The bound on steps in mid-fault had been widened without running its sweep again. It holds on 694 fresh `crowded` grids, from seed 5000.

**Not changed.** The chosen sets of transfers may still be 0.5% short of all sets. Reclosing is not timed on real processes, except by `audit all`. The wait for a held write is allowed to any relay that has failed in such a run.

**Test.** `TestARelayThatNeedNotMoveLearnsItsEpochInTime`. With these changes 800 fresh seeds passed, two on each grid of the search.
