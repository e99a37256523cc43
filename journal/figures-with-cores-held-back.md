# Where the time goes with cores held back

The question was what the bug fixes since 08fc99c9 had cost, and where the time goes when cores are short. 81497b17 has those fixes, and none of the work on speed.
Each sitting had a fresh machine of 32 virtual EPYC cores that ran nothing else, and its builds took turns. Figures from different sittings can differ by a tenth for no reason. No run was left out or repeated, and every one kept every promise that it tested.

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
`storm-lte` is a tenth slower in its one run, with a median of 131 against 126. Earlier runs of a18a4408 took 313 and 314, so that is probably chance. A process for each node was not timed again.
