# The manual's figures before febebc6

These were not measured again, so they left the manual. Each names its commit, but for the control room's, which are of about f6e5d11.

## The control room

These are single runs of whole deployments under `serve`, with every process and emulator on the same cores, and data in memory. The first had 32 idle cores, and the rest eight cores of a busy machine.

| Job | Time | Method |
|---|---|---|
| A standing order for 1,000 of 1,200 feeders, on links like LTE, with a centre lost and 2% of devices out of reach | At most 4.0 s over four days, until every feeder that can has moved, and the rest have stopped reclosing | `examples/fire-season/play.sh 1200 -amendments 1` |
| An order for 1,000 feeders of four relays, on loopback | 1.4 to 2.5 s, over six orders | `go run ./bench/orders` |
| An order for four feeders, while 2,000 clients flood holds or 1,000 export events | Under 0.08 s | The same, with `-feeders 4 -relays 7 -yards 1 -floods` |
| The history of 1,000 feeders over 153 days, each in and out of fast trip daily | 30 s | The same, with `-rounds 0 -season 153 -unthinned 1h` |
| A DNP3 master changes the mode of 429 feeders, and sees that | 1.1 s with 100 controls to a request, and 14 s with one | The same, with `-feeders 430 -yards 8 -master PROGRAM` |
| An order for two feeders, after the loss of a centre with its API | 0.3 s if its processes have ended, 0.9 s if they are silent, and 1.6 s if it is cut off | `TestOrdersGoOnWithoutEitherCentre` |
| The same, after a later reboot of the witness on a sound or an old disk | 1.2 s | The same |

## Primitives

Microseconds of processor time, on a 32-core virtual EPYC machine with ext4.

| Primitive | µs |
|---|---|
| A datagram, sent and received, that wakes nobody | 4.7 |
| One that wakes its receiver, among forty | 32 |
| A synced write of a page; the wait for it | 73; 174 |
| Ed25519: signing; verifying | 27; 63 |
| HMAC-SHA256; AES-GCM, of 64 bytes | 0.22; 0.13 |

## Processor time

The `cost-` lines run 12 feeders with the deployed drivers on DNP3, Modbus and SunSpec, and no delay to play. So the nodes do none of the test bed's work
but writing their history. The launcher has the rest: the grid and the emulators. Work is counted beyond what idling takes.

These are single runs of 2a6332c, in ms, on a plan of the default scheme.

| Work | Under `serve` | A process each | Its floor |
|---|---|---|---|
| A move | 0.79 | 3.5 | 0.17 |
| An epoch | 2.6 | 5.8 | 1.69 |
| A saved status, in all of its zones | 7.3 | 17.5 | 5.1 |
| A second of polling a calm relay | 0.73 | 1.12 | 0.21 |
| An idle second of a zone's agents | 8.0 | 15.4 | 0.35 |

A move's floor is five datagrams that wake their receivers: two agents' words, the write, its answer and a report. An epoch's is 44 of them, and two syncs and signatures.
A poll's is one and a half.

## Ten times Larkspur

These are three runs of 20 s of fc0a296 under `serve`, on 400 virtual one-core machines: 205 for agents, and one for each substation. The mixed utility had 1,200 feeders and 5,000 changes a second, and its 360 fire-risk feeders were ordered every 2 s.
The plan had the default scheme and every group. The machines' round trip of 2 ms came on top of the benchmark's delay, and their hosts often took a quarter or more of the time that they wanted.

| `feeder` median, ms | `feeder` p99, ms | The slowest feeder, ms | Cores in use | Needless elections |
|---|---|---|---|---|
| 97, 99, 103 | 301, 328, 332 | 428, 692, 791 | 62 to 65 | 72, 74, 94 |

**That is twice the aim of 150 ms.** Every promise that was tested held, also in a run of 90 s in which eight machines lost power. Most of those elections had a cause that is gone.
[The journal](ten-times-under-serve.md) says where the time goes.

## Larkspur on one-core machines

These are three runs of 76ab3cc with [`spread`](../docs/testing.md), at 500 changes a second, with the 36 fire-risk feeders ordered every 2 s, on plans of the default scheme. Thirty of the machines ran agents.
They were virtual, their speeds can differ by a factor of two, and their round trip of 2 ms came on top of the benchmark's delay. Every promise that was tested held.

| Layout | Machines | `feeder` median, ms | `feeder` p99, ms |
|---|---|---|---|
| `serve` | 50 | 67, 67, 79 | 129, 133, 166 |
| A process for each node | 90 | 178, 187, 217 | 395, 412, 528 |

Each run of 12 s had one to five needless elections. [The journal](larkspur-on-90-machines.md) has runs with kills and losses of power.

Deployed on 32 machines, Larkspur takes 33 units and 246 firewall flows under `serve`. With a process for each node it takes 6,581 and 75,260.

## Larkspur, with a core for each substation

    go run ./bench -only crowded

That plays 120 feeders at 500 changes a second with [`spread`](../docs/testing.md), while every fire-risk feeder is ordered to fast trip and back. Each substation has one core for its
relays, sites and simulated grid, and the agents share the rest of 32. `scripts/crowded` does the same for other sizes.

This leaves out the network, which here is loopback with no delay, and the devices' protocols. All agents share one disk. At ten times the size the busiest site changes eight times as often as here.

## What sets the limits

**A whole feeder waits for its machine's one core.** At ten times the size, the median was 73 ms where a field machine had one feeder to move, and 134 ms where it had four. The slowest samples met a stall of the machine itself.

**Cores go with epochs.** Each change is an epoch in each zone of its substation, which three agents sign and store. Agents take two thirds of all processor time, and fill the machines of the busiest substations.
[Polling the devices](#processor-time) comes on top.

## Evidence and the record

`spread merge` needs little more disk than the history that it writes. For those storms' histories of 111 to 123 MB, `du` in a loop never found its folder more than 5% larger.
The packed shares that it read were another 16%. `check` writes nothing.

The [retained record](../docs/record.md) answers 100 clients at once over 90 days.
