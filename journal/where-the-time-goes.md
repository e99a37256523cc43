# Where the time goes

## The question

Does target A hold on five servers of 8 cores, and if it is slow, is that the work, the tail or the waiting? It needs 40 cores for the agents and more for the field,
with a real network between them, so one machine cannot tell. Larkspur on 32 quiet cores came first.

## Method

    go run ./bench -short -serve -servers 3 -where -only feeder,mass-trip   # one machine, beside the rival
    go run ./bench -only ten-times -where -played MERGED                    # a run of spread, with each machine's profile

A burst is an instant at which relays must move on a tenth of the feeders or more. Each feeder's phases come from the history, and its end is the checker's.
The cores come from `perf`, which samples each of them 1,000 times a second, between each burst and the end of 90% of its feeders. `where.Record` has its command.

Target A is the line `ten-times`: 1,200 feeders, 48,000 relays and 13,000 sites, with 5,000 changes a second for 12 s. Every 2 s, 360 feeders change mode. It was prepared with `spread prepare --serve`,
so each server has 12 or 13 processes of about 60 agents. The field has a process for each of 195 substations, on 16 more machines of 8 cores. All are virtual EPYC machines, whose speeds can differ by a factor of two.
Their traffic goes through a tunnel on their own cores, and its round trip of 2 ms comes on top of the scenario's. Clocks agreed within 3 ms.

## The first table

Larkspur is of a74d78d6. Target A is of 437d6094, where a substation's leaders are together. Neither has armed steps. Each column is one profiled run, and times are in ms.

| | Target A | `feeder`, 3 servers | Its rival | `mass-trip`, 3 servers | Its rival |
|---|---|---|---|---|---|
| **The typical request, and the slowest 1%** | 125, **342** | 55, **66** | 41, 44 | 30, **88** | 26, 55 |
| **The limit** of that p99 | 25 | 20 | | 20 | |
| A change is saved: typical, slowest 1% | 50, 207 | | | | |
| An idle relay has the epoch | 44, 200 | | | 40, 115 | 19, 39 |
| **Phases: 50%, 90% and the last of the feeders** | | | | | |
| The leader begins to write | 8, 25, 149 | 4, 5, 11 | | 7, 10, 35 | |
| A first disk has it | 19, 60, 221 | 6, 8, 23 | | 18, 39, 53 | |
| It is certified | 46, 92, 304 | 14, 17, 25 | | 32, 42, 63 | |
| The first relay has moved | 59, 109, 317 | 24, 29, 36 | 19, 20, 22 | 31, 61, 81 | 29, 36, 42 |
| The last relay has moved | 125, 209, 438 | 55, 62, 67 | 40, 42, 44 | 54, 82, 103 | 38, 52, 63 |
| **Cores until the 90%** | Of the servers' 40 | Of 32 | | | |
| Agents: computing, sending, disk | 19.1, 2.1, 1.6 | 3.2, 0.5, 0.2 | 2.8, 0.5, 0.2 | 4.6, 0.6, 0.3 | 8.4, 1.3, 0.5 |
| The field: the same | 13.5, 1.5, 3.1 of its 128 | 3.0, 0.2, 1.0 | 1.0, 0.2, 0 | 4.8, 0.8, 0.1 | 3.8, 0.5, 0.1 |
| Tunnels and the kernel; the test bed | 5.6; 1.3 | 0.6; 2.6 | 0.4; 1.5 | 0.2; 2.5 | 0.6; 1.8 |
| Idle | 7.3 | 21 | 26 | 18 | 15 |
| The busiest process of agents | 0.52 | 0.82 | 0.16 | 0.94 | 0.32 |
| **Waiting: the mean of the first 90%, and of the last 10%** | | | | | |
| For a link and the leader's loop (limit 2.5) | 11, 26 | 4, 5 | | 8, 7 | |
| For a disk, and then its agent's loop (0.3) | 13, 30 | 2, 4 | | 12, 20 | |
| For a follower (5; an ideal protocol skips it) | 25, 50 | 8, 9 | | 13, 10 | |
| For the first relay (7.5) | 13, 22 | 11, 14 | 19, 21 in all | 3, 23 | 29, 31 in all |
| For the later waves (10) | 64, 135 | 31, 33 | 22, 22 | 16, 28 | 8, 26 |
| **Why the last were last** | A slower server led 50% of them, and 17% of the rest | One burst had 94% | | Longer chains, and one burst | |

A request is a whole feeder, and in `mass-trip` one relay's move. The sampled cores fall short of the total by what the host kept back. The kernel's work for a process counts as that process's.

**The limit** is the floor of `bench/floor.go` with a substation's relays in one process: two links, one sync and three waves of 5 ms. Target A adds the real round trip of 2 ms, and 3 ms of work.
That is 0.3 ms for each of 360 feeders over 40 cores: three signatures, one check, a sync and 80 sealed datagrams, at the measured primitives. Following the sites needs 1.3 cores by the same count.

- **Target A holds, but misses 100 ms threefold.** No promise was broken in four runs. Without the profiler it took 118 and 324. There were 17 and 31 needless elections.
- **Its servers are busy.** Agents take 21 cores between bursts too, and the tunnels most of 5 more. So a burst finds a third of the machine free, and 63 loops share the cores with no regard to who has an order.
  With 2,000 changes a second the p99 was 237, and with 500 it was 296: the burst alone is too dear, and a slow server makes the tail.
- **Larkspur's cores are idle, and its loops are full.** Six processes do all the agents' work on 32 cores. With three processes for each substation, `feeder` took 55 and 79, and `mass-trip` 28 and 76.
- **The field is dear.** A move costs it four times what it costs the rival's, and it waits for a sync in each wave.

## The second table

It is of a28b5b12, with armed steps, the beat, one process of several loops for each server, and all the changes below but the longer tick. The question for the machines was the same, with a server's death and a slow disk besides.
The five servers were those of 21 machines whose hosts kept least back in a short trial. Each of Larkspur's three servers has seven loops.

| | Target A | `feeder` | Its rival | `mass-trip` | Its rival |
|---|---|---|---|---|---|
| **The typical request, and the slowest 1%** | 89, **269** | 48, **69** | 42, 46 | 30, **71** | 25, 52 |
| The slowest 1% in two more runs, with no profiler | 249, 234 | 95, 74 | 45, 45 | 67, 65 | 60, 49 |
| **The limit**, and the goal | 25, 100 | 20, 39 | | 20, 44 | |
| A change is saved | 67, 290 | | | | |
| An idle relay has the epoch | 60, 265 | | | 32, 91 | 19, 35 |
| **Phases: 50%, 90% and the last of the feeders** | | | | | |
| The leader begins to write | 10, 29, 196 | 4, 5, 10 | | 8, 19, 27 | |
| A first disk has it | 16, 59, 249 | 6, 7, 13 | | 16, 25, 35 | |
| It is certified | 43, 98, 330 | 12, 15, 20 | | 26, 37, 44 | |
| The first relay has moved | 67, 143, 342 | 27, 44, 50 | 19, 20, 21 | 34, 46, 56 | 27, 35, 39 |
| The last relay has moved | 89, 168, 477 | 48, 65, 69 | 42, 44, 46 | 46, 63, 84 | 37, 49, 62 |
| **Cores until the 90%** | Of the servers' 40 | Of 32 | | | |
| Agents: computing, sending, disk | 19.0, 1.7, 1.5 | 4.1, 0.4, 0.3 | 3.5, 0.6, 0.2 | 8.5, 0.9, 0.8 | 11.3, 1.5, 0.7 |
| The field: the same | 17.1, 2.0, 7.5 of its 128 | 2.6, 0.2, 1.0 | 1.3, 0.2, 0 | 6.2, 0.5, 0.1 | 4.3, 0.5, 0 |
| Tunnels and the kernel; the test bed | 5.5; 1.8 | 0.1; 2.0 | 0.1; 1.4 | 0.1; 2.8 | 0.3; 2.6 |
| Idle | 7.8 | 16 | 23 | 11 | 11 |
| **Waiting: the mean of the first 90%, and of the last 10%** | | | | | |
| For a link and the leader's loop | 12, 51 | 4, 4 | | 11, 10 | |
| For a disk, and then its agent's loop | 9, 56 | 2, 2 | | 6, 6 | |
| For a follower | 24, 44 | 7, 8 | | 9, 11 | |
| For the first relay | 25, 39 | 18, 32 | 19, 20 in all | 8, 15 | 28, 31 in all |
| For the later waves | 21, 27 | 19, 21 | 23, 25 | 10, 28 | 8, 24 |
| **Why the last were last** | They waited for servers. One burst had 50% of them | They waited for the field. One burst had 78% | | Longer chains | |

These are single runs of the same commit. Pairs are the median and p99.

| Line | epochrelay | The rival | Goal |
|---|---|---|---|
| Target A, for feeders that meet a server's silent death. It returned 4 s later | 100, 533 | | 300 |
| Target A, with one server's syncs taking 100 ms | 87, 222 | | |
| `feeder-kill` | 69, 132 | 105, 183 | 80 |
| `feeder-lte` | 156, 251 | 310, 382 | 180 |
| `server-death` | 102, 126 | | |
| `feeder`, with a process for each node | 276, 290 | | 200 |

The death was the scenario's: the process is killed and its datagrams are dropped. No machine really lost power. All nine runs of target A on these machines kept every promise that they tested, with 24 to 48 needless elections in those with no death.
The nodes' cores were 2.0 to 2.2 in `feeder` against the rival's 2.1 to 2.3, and 4.8 to 5.4 in `mass-trip` against 4.7 to 5.7. **Every one of these goals is missed.**

A flood is no slower than at 4cca65ba. In turn with it, on three seeds, `flood-32000` moved relays in 24 / 79, 25 / 118 and 92 / 322, against 115 / 384, 90 / 193 and 103 / 221. In our third run the cores waited 571 s for their host, and in the others 2 to 49.

## What each change gains

| Change | Measured by itself |
|---|---|
| **A hurried order is answered once**, when it is certified. Each of its repeats used to get a whole view, so a slow leader was asked for more | In `sim`, with the next row: an order's views fell from 13.6 kB to 4.2. One story's answer comes 5 ms sooner. At target A views fell from 4.8% of the agents' time to under 2% |
| **The test bed's operator says which moves it has seen**, as the API always did. This mends the benchmark, and not the product | Not measured apart from the row above |
| **A node's memory is encoded without reflection** | From 7.1% of the field's time in a burst to 1.8% |
| **The slow lane starts at a load of 15%, and doubles with each 5%**, in place of 25% and 10% | Target A: 76 / 213 and 80 / 144, against 84 / 249 and 86 / 234. Agents took 17.5 cores in place of 19.7, for 82,000 epochs in place of 110,000. A typical save takes 96 ms in place of 57. `roomy-storm`'s p99 of saving went from 22 to 24 to 24 to 28, and its moves did not change |
| **A large process's log grows.** Its files had 1 MiB, which 720 agents nearly fill, so flushes often wrote every state. With more, every flush would | No gain shows at target A: one run without it took 77 / 188. It is kept for larger servers, which were not timed |
| The test bed maps its history in larger windows | Not measured |
| A snapshot rests less where a route has grown longer. An earlier answer had shifted a test that passed with no time to spare | 105 kB over 256 kbit/s now arrives within that test's 20 s, where it took 21.5 |

## What lost

| Try | Result |
|---|---|
| Idle epochs wait while their loop's zones change mode, 10 ms for each. [The patch](where-the-time-goes.patch) applies to the commit that took it out | It seemed the obvious use of the first table. Target A had 84 / 249 and 86 / 234 with it, and 79 / 238 without. Noisier sittings showed nothing either |
| A loop for each 8 zones, in place of 16 | `feeder`'s p99 was 69, 49 and 73, against 69, 60 and 57, for 15% more of the agents' time |
| The same, and a loop for each two zones of the field | 160, 51 and 55 |
| A spare processor for the field's writer; three for a server | 51, 56 and 62. On the servers, the wait for a disk did not fall |
| `GOGC=400` | 57, 53 and 50, so probably a gain. Its memory was not measured, and `deploy`'s sizes rest on the default, so it was not taken |
| An HMAC from the bare key, with no state to fetch | 0.51 µs in place of 0.93 from a cold cache. That is 3% of the agents' time, for a MAC of our own making |
| Storing a move during the earlier waves | Not built. [The model rules it out](reading-on-a-hint.md), and so does [a promise](a-lone-move.md#what-lost) for putting off the second store |

## The third table

Is target A's tail made by the collector, by the burst's own work, or by the work between bursts? A slice has a tenth of a server's heap, so only the full size can tell.

This is of 78cf4a44, with [lulls, even loops, spare processors and a larger heap](lulls.md). The five servers and twelve machines for the field were the 17 of 32 whose hosts kept least back in a short trial.
Histories were kept in memory, and the agents' data on disk. Times are in ms.

| Run | A feeder: median, 90%, p99, worst | Certified: median, 90%, p99 | An idle relay's p99 | Agents' cores | Goal for the p99 |
|---|---|---|---|---|---|
| Healthy, seed 93101 | 71, 108, **200**, 319 | 32, 60, 149 | 202 | 16.6 | 100 |
| Seed 93102 | 71, 104, **183**, 256 | 33, 64, 149 | 188 | 16.2 | 100 |
| Seed 93103 | 73, 101, **135**, 270 | 33, 57, 93 | 186 | 16.2 | 100 |
| A server loses power and returns, 30 s | 73, 104, 240, 415 | 34, 61, 183 | 206 | 16.1 | |
| The 84 feeders that met that loss | 252, –, **416**, 416 | | | | 300 |
| One server's disk does 100 operations a second, 30 s | 78, 120, **206**, 330 | 39, 82, 145 | 210 | 15.1 | 300 |

Every run kept P1 to P4. None tried P5 or P6. The slow disk meets its goal, and **the others are missed**. A change costs the agents 3.2 ms, bursts included, against a goal of 1.

The server's processes were frozen 5 ms after an order, so that it fell silent. Its machine then really lost its unsynced writes, and was started again 3 s after the freeze.
Its leaders came home 19 to 25 s after the loss. At d990469c, before zones with an order got their leaders first, the same took 386 and 671.

**The collector makes the worst of the tail.** With collections put off past the end of the run, the same three seeds had p99s of 222, 133 and 125, for 2.6 GiB on each server. In the first, the host kept back much of one field machine's time.
A collection still takes 200 ms on each server about once in 12 s, and one that meets a burst has over 1% of the feeders. Only less garbage, or a smaller heap of pointers, will remove that.

**Below that, the wait is for loops.** In a burst the agents use under two thirds of the cores, but each of five stages queues behind up to 15 orders, on a loop that is a third full already.

Healthy runs had 123 to 199 elections. They begin 10 s after the first ones, and are spread over 6 s, as hand-backs are. They were leaders going home after [a crowded start](the-tail-on-five-servers.md#a-crowded-start).

Other sittings were worse, since the hosts kept back more:

| Commit | Runs | P4's 500 ms |
|---|---|---|
| 77d7310e with a few fixes, on machines that were not chosen | p99s of 3,424 and, with the larger heap, 1,106 | Broken in both |
| d990469c, with lulls and no spare processors | 183 and 374 | Held |
| The same with a slow disk, which also had the test bed's history | 627 | Broken |
| The same with the history in memory | 311 | Held |
| The same with a steeper lane, and with spare processors too | 293 and 578 | Broken in the first |

## Past the limit

In two sittings the hosts kept back much of the servers' time. In the worse one, three of the five lost 17 to 67%. Target A then **broke P4's 500 ms in five of eleven runs**, with p99s of up to 1.9 s and up to 516 elections.
In the other it did so in one of eight. No other promise broke. The three runs with the longer tick, spare processors and `GOGC=300` kept P4, with 26 to 57% kept back from two servers. So five servers have no room to lose two-fifths of their speed.

## What stands in the way

- **Target A: the work between bursts.** Agents take 16 of the servers' 40 cores, where following the sites needs 1.3. Each zone has nearly six epochs a second, at about 2 ms each. [What could still be removed](lulls.md#what-was-not-built) comes to a quarter, short of one log for a substation.
- **Target A's tail** on quiet hosts is the collector's from about 130 ms up, and the loops' queues below that. [On busy ones](the-tail-on-five-servers.md#the-final-runs) it is the hosts'.
- **`feeder`: the field's first wave.** The certificate is there at 12 ms, and the first relay moves 15 ms later, against 7 in `sim`. A substation's one loop takes in all its armed grants, stores, reads and selects, a stage at a time.
  After a pause its first flush also writes every node's memory. Most of that was the log's growing in a burst, and [has been mended](the-fields-part-in-a-burst.md).
- **`mass-trip`: the protocol.** `sim`, where work is free, takes 42. A lease's waves each go by the leader, and the crowd's epoch waited behind one for the first report, until [falls were gathered](the-epoch-in-flight.md#a-fall-waits-for-its-crowd).
- **A permit's** 41 ms is [its relays' waves](lulls.md#a-sites-permit). At target A, where no rise moves a relay, its median is 12 and its p99 32 to 37.
- **A process each** is [bound by two syncs for each move](a-lone-move.md#at-full-size-the-one-disk-is-most-of-it) on one disk.

Tests: `TestABurstIsFollowedThroughTheFirstEpochThatNamesOtherGroups`, `TestAnOrderIsAnsweredOnceHoweverOftenItIsRepeated`, `TestALargeProcessSeldomWritesAllItsStates` and `TestACutInTheTailOfAWiderFileShows`.
