# Failing seeds that were shrunk, but not traced

**Found by** the [sweep of 4279bee](last-checks.md).

Each row describes its shrunk scenario. The cause is unknown, and may lie in the checker. No fix was tried.

| Seed | How it showed | Marked test |
|---|---|---|
| 990136148 | After a relay's node starts from an old disk and a write is stranded, reclosing can outlast an order for fast trip by over 5 s | `TestReclosingStopsAfterAnOldDiskAndAStrandedWrite` |
| 990104948 | With a write bound of 30 s, a stranded write in a change of mode can keep a relay off its right group for about 40 s | `TestRelaysSettleAfterAStrandedWriteWithALongBound` |
| 990052452 | With metered links and NAT, agents that restart while their zone's other nodes are down can have no leader for over 10 s | `TestAZoneElectsWhileItsOtherNodesAreDown` |
| 990021786 | Among ties, fast trips and paused agents, a move can take over 500 ms | `TestRelaysMoveInTimeAmongTiesAndFastTrips` |
| 990007550 | If an island forms as a fast trip ends, relays that need not move can learn the epoch late | `TestRelaysLearnTheEpochOfAnIslandAsAFastTripEnds` |

990104854 and 990145008 also have a person, silent relays and a fast trip. 990014942, 990074949 and 990134949 also have bad writes and a bound of 30 s, on the grid of 990104948.
