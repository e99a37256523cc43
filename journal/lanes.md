# Orders for modes go ahead of floods

**The problem.** A mode waited behind every hold for its zone's one turn. An export sorted its events under the lock that every order needs, and any number ran at once.
We measured it with `go run ./bench/orders -feeders 4 -relays 7 -yards 1 -floods`, on eight idle cores with its data in memory. Each client repeats at once, even after a refusal.

| Flood | A mode before, s | After, s | The flood's own answers after |
|---|---|---|---|
| None | 0.05 | | |
| 2,000 clients place and release holds | 1.8 to 2.0 | 0.06 to 0.08 | 21% served. `busy` after 0.50 s, and 0.66 s at p99 |
| 1,000 clients export events | No answer in 40 | 0.04 to 0.06 | 7 exports a second. `busy` after 0.50 s, and 0.57 s at p99 |

Each was run once. The two floods are met by separate changes, whose parts were not timed apart.

**Holds.** Other orders come to the zone's turn one at a time, so a mode waits for at most one. A lane of 32 places bounds their work over all zones.
A hold gives up its place after 0.2 s, or a dead zone's would fill the lane.

**Exports** sort outside the lock, have 8 places, and share the streams' pace. So a lone export of 20,000 events now takes 0.4 s.

| Not built | Why |
|---|---|
| Refuse at once when the lane is full | A client that repeats at once would spend the API's cores on refusals, and the fastest would get every place |
| A share for each client | Clients have one token, and behind a proxy one address |

**Cost.** Places go by arrival, so a flood refuses an honest hold as often as one of its own. A burst of over about a hundred holds on slow links gets some `busy` too.

**Tests.** `TestAnOrderForAModeGoesAheadOfAFloodOfHolds` and `TestAFloodOfExportsIsPacedAndLeavesRoomForAShortList`.
