# One scheduler, which holds back only for a queue

**Problem.** On a nearly idle machine `roomy-storm` had p99s of 113, 169 and 178 ms for `switching`, `all` and saving, where the rival had 34, 21 and 20. [Giving way](giving-way.md) had grown to
eighteen constants. It took a slow save, a stall and a cellular link's jitter for queues, and its [ration](crowded-cores.md) remembered each for many seconds. Its waits also added up, to over 500 ms in a change of mode.

Figures are p99 in ms, of one run each unless a range is given. Real runs had 30 feeders on eight virtual cores of a busy machine, with their data in memory unless it says otherwise. One build's CPU time varied by a third between runs there.
So a model of crowded cores was added to `sim` too: each substation has a core for its field and one for its agents, on which wake-ups, datagrams and moves cost time. "×3" and "×7" multiply those costs.

## Designs

`one-scheduler-tries.patch` has that model, these designs, and the first tries of the later sections. It applies to 0c0f3fb. A program takes its switches from its folder's name, as in `x:cores=300:share/epochrelay`.
All the designs let a burst of twelve rounds through, and count each wait from when the change was heard.

| Design | Idle, real: `switching`; `all`; saving | LTE, `sim`: `switching` | Orders in a storm, ×3: `feeder` | Flood, ×3: `switching`; `all` | Flood, ×7: `switching` |
|---|---|---|---|---|---|
| As it was | 55; 79; 87 | 471 | 311-327 | 358-498; 319-330 | 446-494 |
| `none`: measure nothing | | | 349-441 | 127-141; 100 | 823-885 |
| `slot`: a round in each 90 ms | 68; 177; 123 in `sim` | 416 | 280 | 182; 185 | 453 |
| No switch: grow while every round trip of 50 ms has queued | 32; 18; 19 | 328 | 294-341 | 127-141; 100 | 582-610 |
| `share`: follow the share of late round trips | 31; 17; 18 | 324 | 291-293 | 171-221; 190-199 | 367-496 |
| `time`: follow the share of time that is late | 34; 19; 21 | | 287 | 346; 272 | 438 |
| `mean`: sixteen times the mean delay | | 465 | 284 | 152; 127 | 360 |
| **`share:k=16:cap=400`: the same, without jitter** | 30; 17; 18, as merged | 309-326, with a cap of 200 | 300 | 132-140; 118-123 | 383-393 |

A standing queue is seen too seldom on a full core, where some answers are always quick. A share knows that there is a queue but not how long, and holds 200 ms for one of 10.
The chosen design is proportional, and counts only the delay that more than doubles a round trip. The saves' own delay is no longer measured, since holding back does not make a disk faster.
`prompt`, which puts saves off only past half-way, cost a crowded feeder 44 ms. Saves on idle cores no longer need it.

| Real, as merged, with other changes since 0c0f3fb | Before | After |
|---|---|---|
| 8,000 changes a second, packed: `switching`; `all`; cores | 305; 313; 4.7 | 125; 163; 7.3 |
| `roomy-storm` under `serve` | | 32; 18; 18 |
| `slow-leader`: a process each; under `serve` | | 38; 35 |
| Six feeders ordered on each core, a process each: `feeder`; `all`; saving | 358; 463; 283 | 356; 224; 133 |
| There, epochs; cores | 2,154; 1.5 | 3,310; 1.8 |
| The same, packed: `feeder`; `all`; saving | 92; 61; 70 | 97; 45; 22 |

**Costs.** Fewer waits mean more epochs, wherever the old rule held back. In the LTE storm a relay's traffic rose from 21 to 26 MB a day.
The crowded feeder does not depend on pacing: `slot` gave 377. Its core spends about a millisecond on each of 240 moves, and the profile is flat. Signatures are 15%, the gateway's file 13% and the simulated grid 15%.

**A wrong guess.** As first merged, the ×7 flood took 397 to 692 over six seeds, against 395 to 504 before. Its late moves were at its start, which the burst let through at full speed. Hurrying the reports of lower caps,
giving relays their turn sooner, and making sites merge harder changed nothing. A long queue now leaves no burst, which gives 406 to 557. So at that load P4 is still at its edge.

**Thin links.** A reader's pages now go twice as far apart as a heartbeat is delayed, in place of three times. With three, the test at 128 kbit/s missed its time by 3%.
Over ten starting moments the holds take 20.0 to 20.1 s, against 20.0 to 20.7 before, with no election and no move. Sites are also told of even a short queue, or one alerts the followers a millisecond before its answer comes.

## Storms

Each is by itself, in `sim`, over three seeds.

| Try | LTE storm | `mass-trip` | A relay's bytes on LTE | |
|---|---|---|---|---|
| None | 328, 358, 430 | 53, 48, 41 | | |
| `renew`: do not renew the group that a relay is leaving | 295, 291, 283 | 52, 41, 41 | The same | Taken |
| `skip`: do not start down to a group that the next epoch leaves | The same | 43, 41, 40 | The same | Taken |
| `twices`: on a slow link, send a new wish or a lower cap twice | 315, 291, 299 | | The same; 1% more datagrams in all | Taken. Independent losses flatter it |
| `twiceg`: send each move's grant twice there | 307, 317, 362, against 309, 326, 324 | | 1% more | No gain |
| `gather`: an epoch that moves relays waits for a crowd's reports | | The same | | No gain |

Together they give 264 to 272 on LTE, whose floor is 180. Traces show the rest: a third hop, the epoch in flight, and waves that go by the leader where the floor takes the soonest of three agents.
A second entry in flight was not built. It would save up to one round trip, and change how epochs are certified.

## A mass trip

With a process each it is bound by the cores: its first 110 ms took 700 ms of CPU, of which the agents had half. The sites' own reports took 45 ms to leave.

| Try | `switching`; `all` | Under `serve` |
|---|---|---|
| 0c0f3fb, three seeds, the last on a disk | 97, 123, 150; 78, 128, 303 | 68; 46, packed |
| Notices wait 50 ms at most, and an idle epoch for a pause of 4 ms | 202, 173; 188, 153 | 56; 60 |
| **Notices wait for the moves, for up to 150 ms, and the pause grows with the queue** | 110, 109; 154, 145 | 64; 84 |
| And epochs that move relays wait too | 125; 159 | 55; 87 |
| In place of that, sites neither alert nor repeat for 100 ms | 114; 143 | |

So a mass trip is no faster than it was. The batch only wins back what the old rule got from holding back all the time. With cores to spare it costs `all` 53 ms in place of 25.
