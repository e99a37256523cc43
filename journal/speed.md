# Speed: the limit is messages, not hops

Current figures are in [performance](../docs/performance.md).

## Hops

In `sim`, with 2 ms links, the storm first settled in four hops and a sync: a median of 10.5 ms, against a
target of 50. So the ideas that save hops waited until the messages were dealt with. All were then built:

| Idea | Outcome |
|---|---|
| [Followers signing straight to the relays](direct-signatures.md) | Kept: three hops. We had guessed that it would double the notices; it adds 1% |
| [Slack between groups, and relays releasing their neighbours](waves.md) | Both faster, and both dropped |
| [A sync shared by the agents on one disk](shared-sync.md) | Dropped |
| [Elections on demand](failover.md) | Kept |

## Messages

| Change | Result |
|---|---|
| Relays outside ordered pairs renew once a second | Idle: 50,500 to 37,000 messages a second; 38.9 to 18.1 MB a relay a day |
| Pulses between agents, and slower promises to sites | Idle: 37,000 to 27,500 a second; packed, 3.0-3.3 cores to 2.2 |
| Notices paced to 40 a second | Less traffic in a busy zone, but in `sim` the switching p99 at 500 changes a second rose to 30 ms |

With a process for each node, one 32-core machine stops at about 100,000 messages a second, and etcd won
every line from 500 changes a second up. The rival's relays share one process, so we packed ours too: the
same lines then ran several times faster, and held 32,000 changes a second. The packed runs also had the
idle cut and a fix to pacing, whose shares were not measured apart. Likewise `chaos` saturates an 8-core
machine (load 685) with a process each, and runs there with `--pack 10`.

That ceiling was not the count of messages after all, but their price: [two signature checks in each
notice](notices.md), and [a second wake-up in the test bed](message-cost.md). Without them, the same 100,000 a second
take half the cores.

## What is still short

- **The highest rate** looked twice etcd's while the rates only doubled: 32,000 against 16,000. Steps between them
  showed etcd holding 24,000, and us missing 48,000 in one run of three. At that load most of the work is probably notices and
  their wake-ups. Pacing them by the machine's load, and not only by the round trip, is the next thing to try.
- **Idle** sits on its one core, a little over as often as under. Most of it is in the agents. A site's
  promise is renewed by each of its four zones apart; one renewal for the substation would cut a quarter of the messages.
- **One 30-minute `chaos` broke P4's 500 ms**, on 8 cores of which the host took 28%. Its median move took 29 ms, against 11
  on its twin, which lost 3% and held. The first late moves were at a mass trip. To tell a regression from a lack of cores, 100 s of
  `chaos` was run on 4 cores with two seeds: e225a73 was late in 8.5% of moves both times, and 19406e2 in 11.6% and 8.7%. In `sim` both seeds
  hold, as does one on 32 real cores. The run was not repeated, and nothing was changed for it.

## Slow links

- LTE had 12 fallbacks a minute, until a backup's renewal was repeated after its primary's answer.
- On radio, the needless share of time on the default went from 5.5% to 4.7% with the three-level lease
  reach in `agent/sweep.go`. [Waves](waves.md) has what followed.
- After long delays, a stale round trip left a zone leaderless for 10 s, until elections followed fresh
  greetings.

## Planning

Planning was three quarters of `sim storm` on 32 cores, and spent up to 107 s of CPU in the kernel, against
1 s on 2 cores. The suspects were the collector, its scavenger and futexes, and it was none of them. `perf` put
the time in page faults under `rowResponse`, mostly waiting for page-table locks. Each solver kept up to 8 MiB
of responses, a substation has four solvers, and 30 substations ran at once: a gigabyte of fresh memory.
`Solve` also read each page before writing it, so the page faulted twice, and the second fault interrupted
every other core.

The machine was shared, so the kernel's time says more here than the wall clock.

| Responses kept | Kernel time in `sim storm` | Solves, against 8 MiB: Larkspur's feeders, feeders of 60 relays, IEEE 8500 |
|---|---|---|
| 8 MiB | 22 to 62 s | |
| 12 | 3.6 to 4.7 s | +33%, +21%, +28% |
| 48, each written before it is read | 2.8 to 3.4 s | +20%, +10%, +3% |

Twelve came first, since Larkspur's timings hid the cost; the other two grids showed it. A tighter loop in
`Solve` took its share of planning from 42% to 37%, which about pays for the extra solves. Plans are byte for
byte the same. On three fresh seeds, in turn and under a load of 25 from other work, `sim storm` went from
6.1-6.4 s to 3.5-4.0 s.

Next, the substations met 20 times a run and waited for the busiest, so playing used about 11 cores. They no longer meet. It
now starts on 17 and ends with the busiest substation alone for half a second; the gain in time was within the
noise. Writing the grid and the plan beside the play gained nothing measurable, and was dropped. The seeded
search was left alone: no function takes more than 8% of it.
