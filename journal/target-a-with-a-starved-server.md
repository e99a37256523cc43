# Target A with a starved server

## The question

With one of five servers held to a quarter of its cores, is a feeder's p99 at target A under 300 ms from 5 s after that begins, and does P4 hold?
And what is the healthy p99, and where does its time go, now that an epoch and a step cost less?

The slice cannot tell. Its servers have one loop and a tenth of the zones, they share their cores with the field, and the machine's other work fills all their loops at once.
A real server has eight loops that compete for the cores that are left, and 240 zones to hand over. So this takes [the same 17 machines](the-tail-on-five-servers.md) of 8 cores, and two more that merge and check the histories.

## Method

The runs are the line `ten-times`, played by `spread` on virtual EPYC machines, whose speeds can differ by a factor of two. Their traffic goes through tunnels on their own cores. The plan was made by 08fc99c9.
A healthy run lasts 12 s. A starved one lasts 20 s, and at second 2 one server's agents are confined to 2 of its 8 cores. It is not told, and keeps its eight loops. That server's tunnel is not confined.

Times are in ms, and include blocked samples. "From 7 s" is from 5 s after the cut. "Lost" is the most that any one machine lost to its host, in seconds of a core. The sitting took 77 core-hours.

Every run was merged and checked. **P1, P2 and P3 held in all**, and every zone converged. None tried P5, P6, a fault or a fallback. P4 is judged over the whole run, with the seconds before the handovers.

## The runs

These are all of them, in the order in which they ran. In the first half, one or two machines of the field lost up to a third of their time. Those then changed places with the two that check.
The new build is bfe37613 in the first half, and 1da6a949 in the second. That also [counts a wait for a core, and tries an heir's disk](shedding-zones.md#found-by-others).

| Build | Run | Seed | A feeder: median, p99, worst | Its p99 from 7 s | An idle relay's p99 | Elections | Agents' cores | P4 | Lost |
|---|---|---|---|---|---|---|---|---|---|
| New | Starved | 96301 | 70, 291, 994 | 200 | 377 | 242 | 12.9 | Held | 38 |
| New | Healthy | 96301 | 72, 171, 240 | | 205 | 0 | 13.5 | Held | 14 |
| 08fc99c9 | Starved | 96301 | 73, 1,050, 1,525 | 1,211 | 881 | 25 | 14.8 | **Broken** | 44 |
| 08fc99c9 | Healthy | 96301 | 74, 448, 750 | | 213 | 15 | 16.0 | Held | 20 |
| New | Starved | 96302 | 77, 878, 2,000 | 846 | 401 | 210 | 13.8 | **Broken** | 45 |
| New | Healthy | 96302 | 75, 836, 1,583 | | 305 | 0 | 13.9 | **Broken** | 25 |
| 08fc99c9 | Starved | 96302 | 76, 969, 1,256 | 1,003 | 877 | 30 | 15.2 | **Broken** | 36 |
| 08fc99c9 | Healthy | 96302 | 72, 397, 933 | | 247 | 36 | 16.7 | Held | 21 |
| 08fc99c9 | Healthy | 96303 | 75, 735, 1,245 | | 367 | 10 | 16.2 | Held | 22 |
| 08fc99c9 | Starved | 96303 | 72, 774, 1,361 | 731 | 705 | 31 | 14.8 | **Broken** | 47 |
| New | Healthy | 96303 | 73, 668, 1,181 | | 480 | 0 | 14.3 | Held | 23 |
| New | Starved | 96303 | 77, 452, 918 | 444 | 371 | 252 | 13.4 | Held | 39 |
| New, logging its loads | Starved | 96302 | 83, 724, 1,853 | 561 | 414 | 239 | 13.3 | **Broken** | 40 |
| New | A server dies silently for 1.4 s | 96301 | 79, 596, 1,531 | | 247 | 283 | | Held | 43 |
| New, without shedding | Starved | 96301 | 76, 923, 1,649 | 964 | 757 | 0 | 13.1 | **Broken** | 42 |
| New | Starved to one core | 96301 | 81, 1,593, 2,000 | 604 | 1,251 | 263 | 14.3 | **Broken** | 45 |
| *The second half* | | | | | | | | | |
| New, logging its loads | Starved | 96302 | 79, 183, 804 | **160** | 350 | 261 | 13.5 | Held | 31 |
| New | Healthy | 96302 | 80, 290, 408 | | 217 | 0 | 14.0 | Held | 19 |
| New | Starved from second 7 of 80 | 96301 | 79, 199, 491 | 185, from 13 s | 240 | 521 | | Held | 73 |
| 08fc99c9 | Healthy | 96302 | 71, 166, 238 | | 207 | 4 | 15.8 | Held | 12 |
| 08fc99c9 | Starved | 96302 | 70, 373, 873 | 410 | 534 | 1 | 14.5 | **Broken** | 14 |
| New, profiled | Healthy | 96301 | 72, 168, 286 | | 235 | 0 | 14.2 | Held | 23 |
| New | Starved | 96301 | 73, 176, 1,079 | **160** | 242 | 211 | 12.8 | Held | 17 |
| 08fc99c9 | Starved | 96301 | 71, 711, 859 | 731 | 608 | 5 | 14.5 | **Broken** | 16 |
| 08fc99c9 | Healthy | 96301 | 71, 170, 238 | | 193 | 19 | 15.4 | Held | 17 |
| New | Healthy | 96301 | 71, 161, 328 | | 221 | 0 | 14.2 | Held | 23 |
| New | Healthy | 96303 | 78, 203, 277 | | 251 | 152 | 14.3 | Held | 26 |
| 08fc99c9 | Healthy | 96303 | 75, 321, 630 | | 350 | 16 | 15.9 | Held | 30 |
| 08fc99c9 | Starved | 96303 | 77, 734, 1,359 | 784 | 759 | 3 | 14.8 | **Broken** | 39 |
| New | Starved | 96303 | 80, 242, 1,528 | **184** | 428 | 242 | 13.3 | Held | 21 |
| New | One server's disk does 100 operations a second | 96301 | 117, 467, 1,186 | | 509 | 421 | | Held | Not read |

- **A starved server hands over nearly all its 244 zones, 2 to 5 s after the cut.** The order that comes 3 s after it still takes up to 1.5 s. Its agents then use 1.4 to 1.6 of their 2 cores.
- **The first half's tail was probably the field's.** Healthy runs of both builds were as slow. In the new build's three broken runs with two cores or more, the first late relay was on F705 or F708, which is not where the old build's were. I did not trace them further.
- **It is tried again.** In the run of 80 s, 146 zones went home between seconds 50 and 63, since the server's load was light. At second 74 it shed 132 again. No order took over 344 meanwhile. The next try waits twice as long, which no real run has shown.
- **One healthy run had 152 elections**, which took zones off a server that lost 26 s of a core to its host in 9 s. That was probably shedding, in the case that the rule is for.
- **The death was the scenario's:** a freeze and a cut, and then a kill. No machine really lost power. The slowest feeder of the order that met it took 537.
- **The slow disk's run was not traced.** Its server ended with 465 leaders, and another with 32. So an heir whose disk is slow, but does a write within its count, still takes zones.

## Where the time goes

This is the profiled run, beside [the second table](where-the-time-goes.md#the-second-table), which is the last with a profile.

| | Now | Then |
|---|---|---|
| **The typical feeder, and the slowest 1%** | 73, **169** | 89, 269 |
| **The limit**, as counted there | 25 | 25 |
| A change is saved | 95, 250 | 67, 290 |
| **Phases: 50%, 90% and the last of the feeders** | | |
| The leader begins to write | 7, 17, 229 | 10, 29, 196 |
| A first disk has it | 14, 36, 259 | 16, 59, 249 |
| It is certified | 40, 80, 297 | 43, 98, 330 |
| The first relay has moved | 42, 76, 272 | 67, 143, 342 |
| The last relay has moved | 73, 109, 287 | 89, 168, 477 |
| **Cores until the 90%, of the servers' 40** | | |
| Agents: computing, sending, disk | 19.0, 1.6, 1.2 | 19.0, 1.7, 1.5 |
| Tunnels and the kernel; the test bed | 5.5; 2.3 | 5.5; 1.8 |
| Idle | 7.1 | 7.8 |
| The field: computing, sending, disk | 23, 2.0, 5.2 of its 96 | 17.1, 2.0, 7.5 of its 128 |
| **Waiting: the mean of the first 90%, and of the last 10%** | | |
| For a link and the leader's loop | 8, 23 | 12, 51 |
| For a disk, and then its agent's loop | 9, 23 | 9, 56 |
| For a follower | 28, 29 | 24, 44 |
| For the first relay, which may move before the certificate | -1, 15 | 25, 39 |
| For the later waves | 28, 44 | 21, 27 |
| **Why the last were last** | One server led 44% of them, and 19% of the rest. One machine of the field had 31%, and 7% | They waited for servers |

## The goals

These go by the second half, in turn.

| Goal | 08fc99c9 | Now | |
|---|---|---|---|
| Starved: 300 from 5 s on, and P4 | 410, 731, 784. P4 broken in all | 160, 160, 184. P4 held in all | **Met.** In the first half, one run of four met it |
| Healthy: 100 | 166, 170, 321 | 161, 203, 290, and 168 profiled | **Missed.** The builds cannot be told apart |
| The agents' time for a change: 2.0 | 3.1 to 3.2 | 2.8 to 2.9 | **Missed** at this size |

**What stands in the way of 100:** the burst's own work. The savings are in the time between bursts, and in a burst the agents still take 22 cores for 110 ms. That is 6.7 ms for each of 360 feeders, with what the sites need meanwhile, where the limit counts 0.3.
Even the 90% mark is at 109. The tail beyond it is whichever machine's host keeps most back.
