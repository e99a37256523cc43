# A busy leader's steps, its loop's share, and the collector

## Problem

At target A the agents took half of the servers' cores between bursts, with a flat profile. Counting showed why. In `sim`, at that rate of changes and a tick of 160 ms, one zone has this in each second:

| Epochs | Sites' reports, and the answers | Polls of relays | Notices | The leader's steps |
|---|---|---|---|---|
| 5.7 | 37, 46 | 14 | 227 | 75 |

Each step looked at 40 relays and 45 sites. A server has 720 agents, so none of that was in the processor's cache. A profile at full size also showed a collection every 3 s, which took two of a server's eight cores for 200 ms.

## What each change gains

The slice is `run --serve --servers 3` on 120 mixed feeders with `GOMAXPROCS=1`. A loop then leads 40 zones, where target A's lead 30.

| Change | Measured by itself |
|---|---|
| **A lull.** On a busy loop, a zone with no lease and no move takes one whole step in each tick. In between it answers only the sites that it has heard | 7.4 whole steps a second, in place of 75. On the slice with 1,000 changes a second, on quiet cores, agents took 2.15, 2.06 and 2.27 cores in place of 2.43, 2.34 and 2.45. A feeder's p99 did not change: 121, 91 and 118, against 124, 111 and 99 |
| `RestoresReclosing` no longer lists a zone's reclosers twice in each step, to learn that `normal` limits nothing | 1.6% of the agents' time in the profile. It is inside the figures above |
| **Successions take turns in the order of their loops** | In the test bed's layout of target A a loop led 12 to 48 zones, and now leads 20 to 40. `deploy`'s layout of five like servers was even at 8 loops already, and had 8 to 28 at 12 loops. Not timed alone |
| **Six spare processors** beside a server's eight loops | At target A, half of the feeders were certified in 29 ms and nine in ten in 48. Six runs without them took 35 to 46, and 59 to 136. The wait for a disk fell from 6 to 10 ms to 3.7, with no more processor time. That is one run, which also had the steeper lane below. Three later ones, with other changes too, took 32 to 33 and 57 to 64. An earlier try with three had shown nothing |
| **`serve` lets its heap grow fivefold** between collections, as the rival's etcd does | One collection in a run of 12 s on each server, in place of four. A server takes 1,303 MiB in place of 709. The hosts were too noisy in that sitting to show what it does to the p99, but [collections still make the tail](where-the-time-goes.md#the-third-table) |

A lull is only a slow leader, so no safety rests on it. The model `lull` checks what may wait, and found no flaw. Each of its six rules is planted, and four got new tests. Its alarms are put off to the end of the tick, and whatever it has not looked at waits no longer than that.
With a load of 0.4 for every agent, 300 seeds from 971000000 passed. [An independent test](#an-independent-test) follows below.

**The slow lane spends the gain.** Its tick follows the load. At 500 changes a second on a busy host an epoch fell from 1.10 ms to 0.91, the tick shortened, and the cores stayed the same. A typical save took 53 ms in place of 74.
A lane that reaches 160 ms at a load of 25%, and not 35%, cut target A's epochs from 92,000 to about 80,000. But by itself it hardly cut the agents' time, and no feeder's wait, and a typical save took 110 ms in place of 71 to 92. It was not taken.

**Larkspur is as it was.** On 32 quiet cores, with three servers and 200 changes a second on a plan with every group, the p99 of `save` is 23 to 25 ms, of `all` 22 to 24, and of a permit 40 to 41 (fb4e1fb7, three runs).
Its loops have cores to spare, and the spare processors change nothing there: a feeder's p99 was 62, 68 and 76 with them, and 77, 71 and 65 without, for 2% more of the agents' time.

## An independent test

**In the search.** This entry used to say that the search draws no load. That was wrong: a third of its seeds have had a steady one since the slow lane was built.
But no tick ever began, ended or changed its length with the load. So in another sixth of the seeds each process now draws its load anew in spells of 30 ms to 10 s (`load_spell`).
The other five sixths, and all stored cases, are as they were. 600 seeds from 983000000 and 3,000 from 984010000 passed.

| Planted | The search |
|---|---|
| A lull lasts up to 9 s, whatever the tick | Finds it at seed 451. It is kept as `lull-outlasts-its-tick` |
| No news ends a lull | Nothing in 700 seeds |
| A zone that is not at rest has lulls too | Nothing in 700 seeds |

The last two make a leader late by one tick at a time, and broke no promise. So the search does not show that nothing waits for a tick. That rests on the tests named below.

**On real processes** (b708448e, unchanged). 200 feeders of four DNP3 relays with no leases had three servers of one loop each. With 1,400 statuses a second through the API, each server took 0.36 of a core, and the time of a save shows a tick of 160 ms.
Then one server was paused for 4 s, under the same load. These are the median and the longest, in ms, in the second of two like runs on a shared machine.

| | Calm | Loaded | Loaded, with the pause |
|---|---|---|---|
| A site's save | 4, 14 | 136, 232 | 136, 396 |
| A hold is answered | 4, 8 | 6, 18 | 6, 254 |
| From an order to its first move | 6, 9 | 7, 13 | 7, 15 |
| An order is finished | 30, 39 | 28, 45 | 29, 148 |
| From a standing order's `until` to its first move | 7, 11 | 8, 20 | 9, 21 |

The first run's longest under load were 40 ms for a hold and 28 for a first move. A third had relays that take 100 ms to answer, and a pause of 1.5 s. Its first moves took 208 ms when calm and 213 under load, and at worst 290 and 314.

In feeders on fast trip, people took 54 relays, and 138 others stopped answering. No order for fast trip was then answered as done, and no person's choice was undone.
A reading ends a lull, so the last two runs left each such feeder unread for a time, and also checked the history. That never had a fast trip go on past the event.
A person always showed at the first reading. A dead relay was still shown in fast trip for up to 3.1 s under load. On calm servers that was up to 3.4 s, and once over 3.6 s, which was [a bug](bug-hung-relay-shown-late.md).

Not tried on real processes: leases, switches or quiet relays under load, and a pause of one agent without its server.

## What was not built

These shares are of the agents' time on the slice, with lulls.

| Idea | It would save | Why not |
|---|---|---|
| One notice for a process, with the certificate in place of 80 vouchers | About 10%, and some of the field's time and the traffic | It changes what a relay's node believes, and so needs a model. It is the best next step |
| The second follower neither signs nor vouches for an epoch that moves nothing | 5% | The leader must then ask again whenever the first is slow, and Raft never does |
| A tick of 320 ms | A third | The p99 of a relay's epoch would be near 400 ms, and P4 allows 500 |
| One report from a site for all its zones | Under 10% | Those for one process already share a packet |
| One log for a substation | Up to three quarters | It is another protocol. Nothing smaller can reach 1 ms for a change: signing, checking and notices are a fifth of the time, and the goal is a quarter |
| An order overtakes an epoch in flight | About 25 ms, for the fifth of feeders that meet one | Recovery and compaction rest on there being one at a time |

## A site's permit

Its p99 of 41 ms is not work. `sim`, where work is free, takes 38 on twelve feeders with every group and the scheme `leases`. A rise waits for each wave of its relays, which takes 10 ms by way of the leader, and a lease may not be armed.
With the default scheme, which has one wave, it takes 25.

Tests: `TestAFallThatMovesARelayEndsALull`, `TestAHoldEndsALull`, `TestAPersonAtARelayEndsALull`, `TestASiteIsAnsweredInALull` and `TestEachLoopOfAServerLeadsItsShare`.
