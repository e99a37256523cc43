# Moves that never end on radio links

**Found by** a reading of [an earlier measurement](waves.md#radio): about 6% of switching samples never ended, and near 1.5 s of round trip relays changed group needlessly.

It was measured again in `sim`, one run each, with 1% loss. The small grid is `radio-mesh` with 12 feeders, 120 relays, 72 sites, `every_group` and 5 changes a second.

| Grid | Round trip, ms | Samples that never end | Certified moves that never end | Changes of group, for the oracle's | Needlessly on the default |
|---|---|---|---|---|---|
| `radio-mesh` | 400-900 | 6 of 50 | 0 of 22; the longest took 0.45 s | 9 for 55 | 6.8% |
| Small | 400-900 | 32 of 96 | 0 of 5; the longest took 0.71 s | 6 for 193 | 25% |
| Small | 800-1,600 | 33 of 83 | None was certified | 0 for 193 | 30% |
| Small | 1,300-1,700 | 33 of 74 | None was certified | 0 for 193 | 30% |

No relay fell back, and none changed group needlessly. Every move that a zone certified was made. The samples that never end are moves of the oracle, which knows no delay.

**Nothing was changed.** P4 has a lease end within 5 s, and P1 has each backup's end a stagger before its primary's. What that leaves a backup must hold two round trips, or it cannot be renewed.
Such a relay stays on its default, which is safe. Only shorter chains in the plan would give it more, at a cost in gain on every network.

**Not traced.** More time is spent on the default than the 2.7% of the earlier measurement, whose plan was another. We did not find how much of that is the plan, and how much is sites that count at nameplate on a slow link.
