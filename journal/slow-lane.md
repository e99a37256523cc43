# Work that moves no relay takes a slow lane

## Problem

Nearly every change of a site moves no relay, yet each cost every zone of its substation an epoch and 40 notices. A zone merged those only once its
round trips showed a queue, which is when the cores are already full. A prototype made all such epochs wait for a fixed tick of 150 ms. That halved the
agents' time, but a calm machine's saves took 200 ms, and the p99 of moves in a flood rose from 110 to 153 ms.

## What was built

- The event loop measures the share of its time that it is at work, over about half a second. That sets the tick: none under 15%, and 160 ms from 55%.
  A lasting queue sets it too, since the load cannot see a thin link or a busy gateway.
- A zone starts an idle epoch only if it has started none in the present tick. So a quiet zone never waits for a hot neighbour's sake.
- A leader that puts a change off answers `Heard` and `Wait`. A site that gets no such answer repeats as soon as ever, so a lost report delays no move.
- Ticks are powers of two, and have their phase from the zone's first site. All zones of a substation had the same one in the plan that was checked.

The tick replaces the separate spacing of notices and of idle epochs (`merges`, `burstGap`). It changes only when things are sent, so no model changes.

## Figures

`sim` charges no processor time, so the scenario's `load` gives it the load. It shows what the lane costs, and what it saves in counts.
These are 24 feeders planned with every group, links of 2 to 3 ms, churn with a skew of 1.1, and one seed. Times are p99s in ms.

| Scenario | Load | Epochs | Messages a second | `switching` | `save` | A permit |
|---|---|---|---|---|---|---|
| 100 changes a second for 10 s, before | | 4,275 | 23,800 | 40 | 17 | 46 |
| | 0 | 4,275 | 23,800 | 40 | 17 | 46 |
| | 0.3 | 4,087 | 23,300 | 39 | 31 | 47 |
| | 0.5 | 2,655 | 17,600 | 39 | 95 | 46 |
| | 1 | 1,618 | 13,200 | 40 | 172 | 46 |
| 1,600 a second for 5 s, before | | 17,217 | 135,700 | 42 | 57 | 36 |
| | 0 | 17,033 | 172,700 | 41 | 70 | 37 |
| | 0.3 | 6,720 | 92,700 | 43 | 58 | 38 |
| | 1 | 1,618 | 41,000 | 52 | 177 | 35 |

The rows for 0 and 0.3 were taken before the two mends below. A flood that loads nothing sends more than it did, since notices no longer have a least gap of 10 ms.

The same flood ran on real processes with `--serve --servers 3`, four times each in turn. They had four cores of a badly crowded machine, so the p99s are mostly noise.

| | Before | After |
|---|---|---|
| Epochs | 3,042 to 4,037 | 1,287 to 1,570 |
| Agents' cores | 1.07 to 1.26 | 0.89 to 1.09 |
| The field's cores | 0.71 to 0.79 | 0.59 to 0.65 |
| `switching`, median | 45 to 58 | 29 to 40 |
| `switching`, p99 | 209, 249, 198, 185 | 324, 208, 169, 252 |
| `save`, median | 84 to 117 | 119 to 142 |

Larkspur ran at 200 changes a second for 7 s, with every group and `--serve --servers 3`, on 32 virtual EPYC cores that ran nothing else.
Each of three seeds ran in turn on 8490017b and 8f9b04dd. The agents had six processes, each about 38% busy, which gives a tick of 40 ms. Times are p99s.

| | Before | After |
|---|---|---|
| `switching` | 32, 34, 32 | 32, 33, 33 |
| `all` | 22, 22, 22 | 52, 46, 54 |
| `save` | 23, 23, 23 | 53, 50, 54 |
| A permit | 41, 42, 41 | 40, 42, 41 |
| Epochs | 5,493, 5,607, 5,401 | 5,216, 5,427, 4,913 |
| Agents' cores | 2.28, 2.41, 2.30 | 2.30, 2.25, 2.35 |

**That misses the aim of 50 ms for `save` and `all` by up to 4 ms, and saves no processor time.** At this rate a tick of 40 ms merges hardly anything.
A permit misses its aim of 25 ms with or without the lane. Its median is 12, and the slow ones probably wait for relays to move.

## What failed

- **Moves in the flood first took 170 ms at p99, against 42.** No relay was slower. The checker ends a move that a later change calls off only when the relay holds that
  change's epoch, and its notice waited for the tick. That is probably what the prototype met. Such a relay is now told at once, which gave 52.
  The rest is most likely moves that were called off before any epoch named them. To catch those, a leader would have to weigh each report while an epoch is in flight.
- **A queue that sets the tick at once.** One stall, or a cellular link's jitter, then held changes back for 30 to 40 ms. So a burst of 12 rounds still goes first.

| Not built | Why |
|---|---|
| A tick by the zone's own rate of changes | The hot zones make most of the samples, so `save` would pass 50 ms on an idle machine |
| Every idle epoch waits for the tick | It saves about 6% more epochs at 15 changes a second, by arithmetic, and delays every quiet zone |
| Deleting `pace/batch.go` | A mass trip is over before any average of the load has risen |

## What a leader's step costs

`perf` of `feeder` and `mass-trip` on 24 feeders is flat. Of the agents' state machines in the mass trip, Ed25519 takes 16%, HMAC 9%, and the leader's walks of its zone about a sixth.
The largest needless item, 1.5%, worked out at each step whether the mode limits reclosing. Commit dad977e5 removed that, two closures at each step of a relay's node, and some copying.
Its digests are the same. A whole `sim` run makes 8% fewer allocations when idle, 9% in `feeder` and 12% in `mass-trip`. Its gain in time is below the noise.

## What is left

- The figures above had the ticks start at a load of 15%. They then started at 25%, and [now](where-the-time-goes.md#what-each-change-gains) start at 15% again and double twice as fast, since a loop has fewer zones.
- Heartbeats and renewals do not fall on the ticks, and an answer that only confirms what is known still steps the leader.
- Each entry is decoded three or four times by each agent, which is 2.4% of that profile.
- In a mode, each relay is polled every second, since `renewDue` clears only on a lease. That is 29 more messages a second for each such zone, on top of 82.
  Polling every 3 s would save them, but a silent relay would be noticed 2 s later on a day of fire risk. Under `serve`, [the beat](the-beat.md) now stands for those polls.
