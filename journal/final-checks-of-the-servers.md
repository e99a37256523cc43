# The final checks of the servers

## Problem

The engine, the beat and the standbys were to be checked after the last change: 200,000 fresh seeds, 20,000 of the search of orders, and the audit.
At 0.26 s and about 4 s of processor time a seed, the two searches need some 37 hours of one core. They shared one machine of 32 cores with every other check, at idle priority.
Two wrong answers were fixed while they ran (8aeca8d9 and 3a17e254). So **no sweep is of the very last commit, and the search of orders fell short.**

## The search

| Commit | Seeds | Failed |
|---|---|---|
| 54e837c7 | 25,000 from 1400000000 | 1400024240 |
| Each newest commit, up to a18a4408 | 68,000 from 1410000000 | 1410094305 |
| The same, with each of the five operations | 10,200 | 1410047027, a rollout |
| a18a4408 | 110,000 from 1500000000 | 1500081488, 1500089878, 1500109990 |
| 7b184344 | 90,000 from 1510000000 | 1510000065, 1510075501 |

The first three were faults of the test bed, and are mended. Each mend had [a second reader](checks-of-the-servers.md).

- **1400024240.** Relays with no power cleared no fault, so faults of 6 s followed one another with no gap, and a tie could never move. The first idea was to excuse the wait in the checker.
  But the test grid already pauses for a switch, and missed that only when no breaker had opened. So the grid was mended, and the checker was not touched.
- **1410047027.** A rollout left a relay on its mode's group, which it had been refused leave to quit. The checker took its boot on that group for a move.
- **1410094305.** A leader was cut off one way, and its follower went on asking for it in its term. So a majority still backed its renewals.
  The checker had that rule, but applied it only at a review: an unrelated event of 1 ms made the same fallback pass. It now applies it for 250 ms and two transits. A second reader agreed, since that is narrower than the rule at a review.

[The other five](the-last-sweeps-failures.md) are known issues.

## The search of orders

| Commit | Seeds | Failed |
|---|---|---|
| 54e837c7 | 6,000 from 4100000 | 4101329 |
| d3d4757d | 7,200 from 4200000 | 4203321 |
| 519146dd | 7,650 from 4300000 | 4303940 |

The first two were slips in the test's own bookkeeping (f27253f2 and 82246508).

**4303940 is a bug, and is not traced.** An order waited at an API that was cut off. The same id was then given and cancelled at the other, and a client repeated that second request at the first.
Once the API was back, the order stood, with no alarm. The limits allow that only if the cancelling failed. The feeder stays in fast trip, which is the safe side. It came again in 12 of 12 runs.

## The audit

`all` now has fourteen clusters. It ran three times, always beside a sweep, and **exited with 1 each time.**

| Commit | Seed | What failed | Cause |
|---|---|---|---|
| 399b2d50 | 1597948132 | `others run on`, once, in `amendments` | [The audit stalled itself](the-last-audit.md). It is mended |
| c2689349 | 2030233556 | `order timed`, once, in `centres --serve` | Two leaders and both APIs were killed within 150 ms, and a fast trip outlasted its end |
| 390275e7 | 644481702 | `sound relay passes`, eight times in six clusters, and `events true`, once | See below |

The second looks like the stated limit for a feeder that loses its APIs just after a time with no leader. The second election was won by an agent that had just restarted. It was not traced further.

In the third, all eight commissionings failed within 3 s, as large builds and tests began on the same cores at the same priority. That was my mistake, and starving is the likely cause, though it was not shown.
The event was in `live --serve`. A relay took group 2 at 107.15 s, and fell back at 111.51 s. Both reports were held up until 113.2 s.
The feed gave the fallback first and the older move after it, "up to 6.0 s earlier". So its last word was group 2, for 0.6 s, with the relay on its default.
**That is a wrong sequence of events. Its cause is not traced, and it has no marked test.**

A fourth run, of 08fc99c9 with the seed 4163174309, was on an idle machine. It failed `order timed` in `centres --serve`, as the second had, so a busy machine does not explain that.

## Not run

`scripts/real-clock` was stopped after 13 minutes. Its first four packages had passed.
