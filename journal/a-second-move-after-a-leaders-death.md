# A second move that waits after a leader's death

**The report.** On real processes with a write bound of 1 s, a leader died while its armed steps ran, and was replaced in 15 ms. Relays that move twice then waited 2.04 s for their second move. The scenario was not kept.

**We did not reproduce 2.04 s.** We did find a wait of 1.02 s that needs real processes, and 2.04 s is exactly two of those.

## What was tried

All runs were of 08fc99c9. Twelve feeders were ordered to `fast-trip-head` and back, in which about half of the relays pass through a bridge. Every leader was killed in each change, at a random instant in its first 70 ms, or later for slow relays.

| Runs | Between a relay's two moves |
|---|---|
| Real processes, quick relays, served or packed, under both schemes: 3 runs | 0.2 s at most |
| Real processes with emulated devices, on busy cores: 1 run | 1.0 s for about a fifth of second moves |
| `sim`, relays that show a move after 60 ms, with and without the deaths | 1.0 s, always |
| `sim`, with the relays' nodes stalled for 40 to 150 ms at the death | 1.0 to 1.1 s for those whose first move met the stall |
| Real processes with the same stalls: 4 runs | The same, in 3% to 35% of second moves. None was longer |
| `sim`, relays that take 400 ms | Up to 2.2 s, which is their five waves |

## The cause of 1.02 s

A node that sees its selection more than 50 ms after sending it waits out W before the next. On real processes, killing and starting others can stall a node for that long. In `sim` nothing does.
The leader plays no part: the wait is the same with no death. A relay whose second move follows two such waits, its own and an earlier wave's, would be 2.04 s late. That is our guess at the report.

## Why the wait is needed

In more than 50 ms a person can take control, choose the very group and hand back, unseen. The selection may then still be on its way, for up to W. If the next overtook it, the relay would end on the bridge while the zone went on, with no margin.
[That happened](bug-write-on-an-old-reading.md), and `TestAHiddenVisitLetsNoSelectionOvertakeAnother` shows it.

A node cannot tell its own stall from a slow relay, and either leaves the relay unwatched. The kernel's time for an answer would not help, since a stalled node also asks late.
Only a relay that reports visits as events can rule one out, and quiet relays already [skip the wait](next-selection.md) on that ground. So nothing was changed.
