# Where the time goes with cores held back

The question was what the bug fixes since 08fc99c9 had cost, and where the time goes when cores are short. 81497b17 has those fixes, and none of the work on speed.
Each sitting had a fresh machine of 32 virtual EPYC cores that ran nothing else, and its builds took turns. Figures from different sittings can differ by a tenth for no reason. No run was left out or repeated, and every one kept every promise that it tested.
In target B, 08fc99c9 ran under the newer example's options and its stricter check of what is shown.

## Target B on 20 cores, before

    taskset -c 0-19 examples/central/play.sh 3600 -only idle,dead,cut-off,frozen -idle 50s

Each build played once, since that takes 11 minutes. The cores were sampled by `perf record -g -F 29`. Times are in s, of 81497b17, with 08fc99c9 in brackets.

| | No failure | A centre dead | Cut off | Frozen |
|---|---|---|---|---|
| 99% shown in fast trip. Goal with no failure 10, limit 8 | 19.1 (18.6) | 18.4 (19.8) | 24.0 (27.3) | 18.6 (19.5) |
| Reclosing stopped. Goal 10, [limit 9 to 10](a-lost-centre-on-full-cores.md) with a failure | 16.1 (14.1) | 15.8 (15.6) | 20.9 (21.9) | 16.0 (14.0) |
| **50%, 90% and the last of the feeders** | | | | |
| The first relay has moved | 6.0, 12.0, 16.1 | 6.9, 9.7, 15.5 | 11.9, 16.5, 19.8 | 9.7, 11.9, 14.6 |
| The last has moved | 10.8, 15.6, 21.7 | 11.1, 13.4, 21.9 | 16.3, 20.1, 27.9 | 14.1, 15.4, 21.0 |
| It is shown | 14.8, 16.3, 22.3 | 12.8, 15.1, 22.6 | 18.0, 21.9, 29.5 | 15.2, 16.3, 21.8 |
| Idle cores until the 90% | 1.1 | 1.4 | 0.8 | 1.0 |
| Agents' threads that waited for a core | 59 | 39 | 62 | 38 |
| The agents' core-seconds in the whole step | 228 (229) | 289 (290) | 421 (436) | 312 (306) |

With nothing to do it took 8.45 cores (7.84). No feeder was wrongly shown as protected, in 331,769 showings (349,635). Our script put some servers down to the example in this sitting, so the cores' split is in the later tables only.

**The fixes cost nothing that shows, and the cores are full.** The order takes 12 s to reach 90% of feeders, and their waves then take the usual 4 to 5 s. The last tenth have 7.1 moves against 6.7, so they were last because they began last. A dead centre adds nothing to that.

## The slice of target A, before

The slice has 120 feeders and 500 changes a second, on three servers of one loop each. The agents' time is counted from the 2nd second to the 10th. The phases are of a separate run, with the benchmark's frozen plan:

    GOMAXPROCS=1 taskset -c 0-3 go run ./bench -serve -short -rivals 0 -only ten-times -feeders 120 -servers 3 -where

| One run each, in ms | 08fc99c9 | 81497b17 |
|---|---|---|
| On six cores: the agents' time for a change (limit 0.6); a feeder's median and p99 (limit 25) | 3.53; 74, 144 | 3.19; 75, 118 |
| On four | 3.14; 92, 178 | 3.30; 92, 195 |
| **On four: 50%, 90% and the last of the feeders** | | |
| The leader begins to write | 5, 9, 14 | 6, 13, 26 |
| A first disk has it | 15, 30, 85 | 19, 37, 113 |
| The first relay has moved | 50, 85, 109 | 58, 109, 138 |
| The last has moved | 85, 117, 134 | 94, 142, 161 |
| Agents' cores until the 90%: computing, sending, disk | 1.08, 0.13, 0.10 | 1.11, 0.14, 0.07 |
| The field's; the test bed's | 1.27, 0.08, 0.31; 0.8 | 1.29, 0.09, 0.31; 0.8 |

The four cores are full in a burst, and each server gets under half of one. The last tenth waited 25 to 45 ms for a disk and its agent's loop, against 12, and one burst had 70% of them.
The certificate's phase is left out: an armed step can move a relay before the certificate that the table follows.

## Larkspur beside the rival, before

`go run ./bench -serve -short -where -only feeder,mass-trip -seed 9743000`, once for each build, in ms. The limit of each p99 is 20. The phases are of 81497b17.

| | `feeder` | Its rival | `mass-trip` | Its rival |
|---|---|---|---|---|
| The median and p99 | 41, 49 | 41, 46 | 30, 71 | 29, 59 |
| The same in 08fc99c9's turn | 41, 55 | 42, 46 | 28, 70 | 27, 54 |
| The leader begins to write: 50%, 90%, last | 4, 5, 7 | | 10, 19, 36 | |
| A first disk has it | 7, 9, 11 | | 15, 24, 44 | |
| It is certified | 14, 18, 21 | | 26, 39, 50 | |
| The first relay has moved | 22, 25, 28 | 18, 19, 20 | 32, 47, 62 | 32, 38, 49 |
| The last has moved | 41, 45, 50 | 41, 44, 48 | 48, 65, 86 | 44, 55, 74 |
| Agents' cores until the 90%: computing, sending, disk | 4.8, 0.6, 0.3 | 3.0, 0.4, 0.2 | 8.6, 0.9, 0.7 | 11.8, 1.6, 1.3 |
| The field's | 4.9, 0.2, 1.6 | 1.0, 0.1, 0 | 5.9, 0.7, 0.1 | 3.2, 0.5, 0 |
| Idle | 15 | 22 | 10 | 10 |
| Why the last were last | Slower waves, 22 against 19 | | Longer chains: 25 in later waves against 10 | |

Cores are idle here, so the time is waiting: for a follower and the first relay's store in `feeder`, and for the leader's loop in `mass-trip`.

## Larkspur, after

These are p99s in ms, each in turn with 08fc99c9 on the same seed. The first two lines ran on three grids. Starred lines are of c1d610ca with 4e90dd00 merged, and the rest of 4dbe920f.

| Line | 08fc99c9 | After | The rival |
|---|---|---|---|
| `feeder` | 56, 77, 73 | 62, 56, 52 | 45, 46, 47 |
| `mass-trip` | 78, 66, 67 | 66, 75, 67 | 54, 59, 54 |
| `feeder-kill`* | 104 | 100 | |
| `feeder-lte` | 179 | 167 | |
| `roomy-storm`, and its saving | 52, 52 | 32, 22 | |
| `storm-kill`* | 121 | 107 | |
| `slow-leader`* | 41 | 42 | |
| `flood-32000`* | 162 | 144 | |
| `restoration` | 86 | 90 | |
| `storm-lte` | 278 | 307 | |
| `server-death` | 184 | 184 | |

**Nothing here is shown to be faster, and the rival is still ahead.** The host kept back more from 08fc99c9's runs of the first two lines: 154 and 88 s, against 20 and 30. On a quiet host its `roomy-storm` takes 32 too.
`storm-lte` is a tenth slower in its one run, with a median of 131 against 126. A second seed, with 3411a441, gave 299 against 285, and 130 against 127. So it may be a few percent slower. A process for each node was not timed again.

## The slice of target A, after

3411a441 ran in turn with 08fc99c9, on three new seeds. Pairs are 08fc99c9 and then 3411a441, in ms.

| Cores | The agents' time for a change. Goal 2.0 | A feeder's median | Its p99 | An idle relay's p99 |
|---|---|---|---|---|
| Six | 3.00, 2.61 | 62, 70 | 111, 131 | 178, 192 |
| Six | 3.04, 2.89 | 65, 79 | 122, 139 | 174, 199 |
| Four | 3.47, 3.06 | 103, 96 | 210, 254 | 247, 268 |

A change costs 5 to 13% less, and **a feeder's p99 is 14 to 21% slower in all three**. [Each change's own gain](the-cost-of-an-epoch.md) was timed on earlier builds, which saved 16 to 21%, with a p99 that was 4 to 12% slower.
Neither the smaller saving nor the slower p99 was traced. [At full size](target-a-with-a-starved-server.md) the builds' p99s cannot be told apart.

## Target B on 20 cores, after

This is one play of 3411a441, with the same command. Times are in s.

| | No failure | A centre dead | Cut off | Frozen |
|---|---|---|---|---|
| **99% shown in fast trip** | **18.6** | 16.7 | 23.1 | 18.7 |
| **Reclosing stopped** | 15.8 | **13.0** | **22.2** | **14.1** |
| The goal, and the limit, of the figure in bold | 10, 8 | 10, 9.1 | 10, 10.1 | 10, 10.1 |
| **50%, 90% and the last of the feeders** | | | | |
| The first relay has moved | 4.7, 11.4, 15.0 | 7.1, 9.9, 12.1 | 8.9, 13.8, 22.3 | 10.2, 11.4, 13.5 |
| The last has moved | 8.8, 14.9, 20.8 | 11.2, 13.3, 18.3 | 16.6, 18.6, 26.2 | 14.1, 15.2, 20.0 |
| It is shown | 12.6, 16.5, 21.8 | 12.4, 14.5, 19.9 | 18.7, 19.8, 27.7 | 15.5, 16.6, 20.8 |
| **Cores until the 90%, of 20** | | | | |
| Agents: computing, sending, disk | 7.1, 0.7, 1.4 | 6.4, 0.6, 1.2 | 6.4, 0.6, 1.3 | 6.4, 0.6, 1.2 |
| Relays' nodes: the same | 2.9, 0.4, 0.3 | 3.2, 0.4, 0.2 | 3.8, 0.4, 0.3 | 3.2, 0.5, 0.3 |
| APIs; the example itself | 0.7; 5.0 | 0.4; 6.0 | 0.6; 5.5 | 0.5; 5.8 |
| Idle | 1.4 | 1.6 | 1.0 | 1.6 |
| Agents' threads that waited for a core | 55 | 38 | 56 | 38 |
| Moves on a feeder: the first 90%, and the rest | 6.7, 7.1 | 6.7, 7.2 | 6.6, 7.2 | 6.7, 7.3 |
| The agents' core-seconds in the whole step | 194 | 215 | 336 | 260 |
| Elections, by the servers' logs | 37 | 1,211 | 1,951 | 2,293 |

The limit of 8 s is about a modem's waking and five waves of 1.4 s. [The others](a-lost-centre-on-full-cores.md) add up a takeover's waits.
No feeder was wrongly shown as protected, in 308,740 showings, and none of 167,127 moves was stale or out of order. The parts `silence`, `storm` and `deploy` were not played.

These are all the plays on 20 cores.

| Sitting | Build | 99% shown | The agents' core-seconds | Reclosing stopped: dead, cut off, frozen | Idle cores |
|---|---|---|---|---|---|
| 1 | 08fc99c9 | 18.6 | 229 | 15.6, 21.9, 14.0 | 7.84 |
| 1 | 81497b17 | 19.1 | 228 | 15.8, 20.9, 16.0 | 8.45 |
| 2 | c1d610ca: cheaper epochs, shedding and the lost centre's changes | 20.0 | 248 | | 8.06 |
| 2 | The same with 4e90dd00: [short steps](short-steps.md) | 16.9 | 185 | 14.5, 23.2, 17.1 | 7.13 |
| 3 | 08fc99c9, from which the host kept back 142 s | 23.8 | 277 | | 8.49 |
| 3 | 3411a441, from which it kept back 3 | 18.6 | 194 | 13.0, 22.2, 14.1 | 6.88 |

The second sitting counted idle cores for only 25 s, which is half of the time between polls. Its plays logged 359 and 1,288 lines about a shortage of processor time, so equally full servers were handing zones over. 3411a441 counts a wait for a core, and logged 287.

**Every goal is missed.** The agents do 15% less in an order than on the quiet host of the first sitting, and idle cores are 12 to 19% fewer, against a goal of 4.5. The times show no gain that one run can prove, though a dead centre was 2.6 s sooner.

## What stands in the way

- **An order's work.** It keeps 18.6 cores busy for 16.5 s until the 90%, which is 300 core-seconds. The agents have half of that, and the example's modems and emulators a quarter. Ten seconds of 20 cores hold 200.
- **The profile is flat.** In an order the record has 17% of the agents' time, Raft 15, leaders' steps 14, loops 13 and agents' own steps 12. Idle, the record has 21, Go's scheduler 17 and loops 15. Only doing those for a server, and not for each zone, would remove much.
- **The APIs wait for cores too.** They get 0.7 of one, and the median feeder is shown 4 s after the median's last move. With a centre dead, it is 1 s.
- **A centre that is cut off** goes on using the same cores, which a real one would not. The last feeder's first move comes 8.5 s after the 90%. That tail was not traced.
- **Larkspur.** In `feeder` the first relay moves 4 to 5 ms after the rival's, and the field takes six times the rival's cores. In `mass-trip` a leader begins to write only after 10 to 19 ms.
