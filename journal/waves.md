# Waves, and leases on radio

The storm's p99 was 1.6 times its median, and on radio relays were needlessly on the default for 4.9% of the
time, against a limit of 5%. All figures are from `sim`, on Larkspur with the networks and loads of
`bench/lines.go`. Steps take no time there, so they show the protocol and not a busy machine.

## What the slowest samples wait for

A temporary trace noted why each move was held back. These are the slowest 3% of switching samples, on
seed 9101 at e225a73, where a move took four hops.

| Line | p99, ms | A neighbour's move | A paced notice | A slow or lost datagram | Other |
|---|---|---|---|---|---|
| Storm | 17 | 92% | 4% | 5% | |
| 500 a second | 35 | 6% | 93% | | 2%: a newer wish |
| Mass trip | 22 | 100% | | | |
| LTE | 331 | 20% | 20% | 55% | 4% |

- Blind time, `moveAfter`, a short lease and the flood pace were all suspected. Only blind time showed: in 5% of
  the mass trip's tail and 2% of LTE's.
- At 500 a second the tail was not moves at all. A second change put the oracle back, so the sample ended when
  the relay heard of the epoch. A shorter pace for notices (79814d0) took that p99 to 18-20 ms.
- The mass trip takes 22 ms here, so its 229 to 281 ms on real processes is the machine's.

## Fewer waves

In the storm, 15.5% of moves follow a neighbour's move in the same epoch, and 13.1% of samples wait for one.
So the rule finds little slack: the planner fits each group tightly to its primary's. Only 0.2% wait for two
(0.8% in the mass trip). An intermediate group could shorten only those, and would need an epoch of its own,
so it was not built.

Two designs were built, and measured against fb6a940, where a move takes three hops. Seeds 9201 to 9203, in ms:

| Line | | As it is | Slack in the plan (9a16778) | Relays release neighbours (b24c4a2) |
|---|---|---|---|---|
| Storm | median | 7.9-8.0 | 7.8 | 7.9-8.0 |
| | p99 | 14.2, 14.9, 14.1 | 9.3, 9.1, 9.1 | 11.4, 11.5, 11.8 |
| | messages a second | 27,100 | 26,000 | 27,100 |
| 500 a second | median | 8.0 | 7.9 | 8.0 |
| | p99 | 16.6, 17.9, 16.5 | 12.7, 13.1, 13.7 | 13.3, 14.5, 14.5 |
| | messages a second | 96,000 | 94,800 | 96,100 |
| Mass trip | median | 11.9-12.0 | 8.6-8.7 | 10.5-10.6 |
| | p99 | 19.1, 19.2, 20.7 | 16.8, 16.4, 16.3 | 17.8, 17.8, 17.2 |
| | messages a second | 31,700 | 30,500 | 31,700 |
| LTE | median | 119-120 | 113-115 | 117-120 |
| | p99 | 293, 332, 295 | 266, 258, 289 | 272, 285, 244 |
| | messages a second | 41,800 | 39,800 | 41,800 |

Neither moves `settle_ms.all` by more than 6%. Both were reverted.

### Slack in the plan

A backup's group is designed to trail every group that its primary has outside a transfer, unless the tight
design is faster by a threshold. The p99 is that of four hops, on seed 9201; the gain is `BenchmarkGain`'s, on
grid 201.

| Backup's groups | Ordered pairs | Storm p99, ms | Gain with ties | Without |
|---|---|---|---|---|
| Tight, as they are | 431 | 16.6 | 5.91% | 0.25% |
| Slack of one rung | 539 | 16.5 | | |
| Slack where no slower and no less sensitive | 544 | 16.8 | | |
| Slack where no slower | 303 | 15.7 | 5.90% | 0.25% |
| Unless tight saves 0.5% | 252 | 15.0 | 5.88% | 0.24% |
| Unless tight saves 2% (9a16778) | 234 | 12.0 | 5.79% | 0.15% |
| Always slack | 230 | 12.0 | 5.75% | 0.13% |
| Tight groups, with the table made to ask for slack | 431 | 11.8 | 5.76% | 0.09% |

One rung of slack does nothing, since the assignment takes the lowest group allowed and so uses it up. "No
slower" looked free, until the plans were compared: 123 relays had a higher pickup in their fastest group
(44 A for 28, in one). The tail goes only once two fifths of the gain from the sites has gone too. Settling is
well within its target and the gain is short of its own, so the plan stays tight.

### Relays release their neighbours

A grant carries the leader's sealed grants for the moves that wait only for it, and the relay passes them on
once it has switched. That needs no new keys, and the leader counts them as sent. It lost because:

- The hop is saved only if relays reach each other as quickly as they reach an agent, as they do in `sim`.
  Through a carrier's core or a head end it is two hops again, and each relay needs new routes and firewall rules.
- The rule gains a case. A primary that has released a backup may no longer be renewed on its old group unchecked.
- One of 3,000 search seeds (7300562) broke P4 with it, and passes without: a primary's move down waited
  0.8 s for its backup to drop out. That is the new case of the rule, whose flag was never cleared, so it went
  with the revert. The models were not extended.

## Radio

Nearly all the needless time belonged to two sets of about 100 relays: one ordered pair from the end of a chain
(2.1%, holding 3.6 s), and two (2.2%, holding 1.9 s). A lease was allowed three round trips, and two more for each
pair. Its messages need only two: the third covered a usable stamp that was replaced just once a round trip.

| Change, at 400 to 900 ms with 1% loss | Needlessly on the default | Fallbacks a minute |
|---|---|---|
| Before | 4.9% | 0 to 3 |
| Allow two round trips | 2.9% | 106 |
| Wind the newest stamp back to the last confirmation | 4.9% | 0 |
| Both | 2.8% | 0; but 3 on another grid of 32 feeders, where jitter moved relays in and out of reach |
| Both, judged by a smoothed round trip (96e1286) | 2.7-2.8% | 0 |
| The same, with moves sent ahead of their certificate | 2.7% | 1 or 2: a relay is not renewed while it waits |
| None sent ahead where the period is shorter than the trip (fceb4ea; [since replaced](direct-signatures.md#wrong-guesses)) | 2.7% | 0 in four runs |
| **A queue of real stamps in place of winding back**, no loss | 2.7% | 2 to 3, against 0 |

Winding back was wrong, and search seed 524335 showed it. A site cut off for 18 s reached a leader that had just lost
its majority. Its stamp was wound back to that leader's last confirmation, a moment at which the site had had no
contact, and it was held back, against P6. A relay could have broken P4 in the same way. The figures below are from
before that fix.

Without loss, seeds 9401 to 9403 gave 2.7%, with one fallback in all. Keeping more leases costs traffic: a relay's
rose by a sixth, to about 145 MB a day. On a grid of 32 feeders, one run each:

| Round trip, ms | Loss | Needlessly on the default | Fallbacks | MB a relay a day |
|---|---|---|---|---|
| 40-120 | 10% | 0.02%, now 0.04% | 0, now 2 | 54, now 54 |
| 120-280 | 1% | 2.3%, now 0.09% | 0 | 48, now 135 |
| 200-400 | 3% | 2.3%, now 2.3% | 0 | 121, now 75 |
| 400-900 | 1% | 4.9%, now 2.7% | 0 | 126, now 148 |
| 400-900 | 5% | 5.0%, now 2.7% | 0 | 132, now 153 |
| 200-1,200 | 1% | 4.7%, now 2.9% | 2, now 2 | 133, now 145 |
| 500-1,000 | 1% | 5.2%, now 4.8% | 0 | 129, now 96 |
| 800-1,600 | 1% | 5.9%, now 5.4% | 0 | 205, now 97 |

**About 6% of radio's switching samples still never end**, where 9 to 10% did. They belong to the relays with two
pairs below them. Two staggers leave those 2.3 s of the 4.9, and four round trips of 650 ms is the least that their
renewals can take. No timing fixes that; a plan with shorter chains would, at a cost in gain on every network.

At round trips near 1.5 s, relays now keep leases while sites' promises come and go, and change group up to 1.7
times as often as the oracle. The same used to happen near 1.2 s.
