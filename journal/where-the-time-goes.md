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
