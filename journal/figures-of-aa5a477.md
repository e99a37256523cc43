# The benchmark's figures of aa5a477

These left the manual when a fix made each move read its relay first. They are from two parts (`-seed 310000` and `320000`), on 32-core virtual EPYC machines with ext4 that ran nothing else,
though their hosts did. `docs/performance.md` and `docs/roofline.md` have the method. Only the flood broke a promise: P4's 500 ms, in one run of three on each side.

## Figures

The direct rival signs nothing, keeps no record and proves no order of leases. An empty cell was not measured.

| Line | Measure | Samples | p50 | p99 | Worst run | Blocked: p99 with them | Direct rival: p50, p99 |
|---|---|---|---|---|---|---|---|
| `storm`: 50 changes and 21 faults a second; mixed, planned with `--every-group` | `switching` | 2,964 | 16 | 37 (28-111) | 99 | 269: 414 | |
| | `all` | 1.3 million | 14 | 18 (17-34) | 19 | 437: 18 | |
| | Saving | 8,183 | 14 | 20 (18-93) | 27 | 0 | |
| `roomy-storm`†: 200 changes and 3 faults a second, on the default plan | `switching` | 4,511 | 18 | 216 (44-349) | 349 | 2: 216 | 20, 172 (30-367) |
| | `all` | 4.3 million | 16 | 292 (69-392) | 378 | 11: 292 | 16, 226 (20-416) |
| | Saving | 27,006 | 17 | 327 (81-464) | 428 | 0 | 16, 187 (20-362) |
| `feeder`: all 36 fire-risk feeders to fast trip and back | `feeder` | 540 | 68 | 99 (82-103) | 103 | 0 | 47, 80 (53-84) |
| `feeder-packed` P (two grids) | `feeder` | 360 | 48 | 79 (54-84) | 84 | 0 | |
| `feeder-kill`: every leader dies, from 10 ms before the order to 60 after | `feeder` | 752 | 280 | 395 (384-399) | 397 | 0 | 164, 329 (230-334) |
| `crowded`: 500 changes a second, a core for each substation, no delay | `feeder` | 648 | 86 | 271 (183-342) | 279 | 0 | 48, 101 (85-121) |
| `storm-kill`†: 500 changes a second, and every leader dies | `switching` | 314 | 224 | 831 (382-1,156) | 905 | 0 | |
| | `all` | 470,552 | 208 | 709 (393-799) | 783 | 0 | |
| `slow-leader`: the same load, and leaders' syncs take 100 ms longer | `switching` | 3,257 | 157 | 561 (518-601) | 595 | 0 | |
| | `all` | 5.7 million | 282 | 518 (500-531) | 520 | 0 | |
| `mass-trip`: 85% of sites at once | `switching` | 7,773 | 66 | 204 (184-224) | 214 | 0 | |
| `restoration` | To the permit | 167 | 82 | 182 (105-183) | 183 | 0 | |
| `storm-lte` P: the load of `roomy-storm` | `switching` | 3,510 | 180 | 505 (464-547) | 541 | 8: 507 | |
| | `all` | 4.3 million | 271 | 525 (520-533) | 528 | 55: 525 | |
| `feeder-lte` P | `feeder` | 540 | 342 | 578 (437-661) | 661 | 0 | |
| `restoration-lte` P | To the permit | 180 | 684 | 1,000 (914-1,005) | 1,005 | 0 | |
| `feeder-radio` P | `feeder` | 216 | 3,261 | 5,673 (4,041-5,874) | 5,874 | 0 | |
| `slow-relays` P: each takes 1 s | `feeder` | 216 | 3,056 | 6,083 (3,056-6,083) | 6,083 | All are in | |
| `devices`: 200 changes a second on `storm`'s plan, by MMS, DNP3 and SunSpec | `switching` | 4,044 | 67 | 177 (145-198) | 198 | 6: 179 | |
| `flood-32000` P | Saving | 498,965 | 202 | 505 (329-642) | 623 | 0 | 66, 831 (360-980) |

† The host withheld much of the machine's time at first: in most of `roomy-storm`, and perhaps the first run of `storm-kill`. In the last run of the one,
`switching`, `all` and saving had a p99 of 60, 86 and 93, against the rival's 29, 20 and 20. The last two of the other had 390 and 412 for `switching`.

- **The direct rival is ahead on a whole feeder**, killed or crowded too. The plain one takes 200, and 313 (247-322).
- **Saved statuses.** Of the flood's 32,000 changes a second, 6,475 are saved within 500 ms, against the rival's 9,827. The rest are merged into later ones, or late.
- A whole feeder's p99 is that of the few feeders with six waves. Through the protocols, times include the wait for an inverter's poll, of up to 100 ms.
- Relays fell back in the flood (52 times), `storm-kill` (328), `roomy-storm` (34) and `storm-lte` (once). `crowded` and `mass-trip` each had 17 needless elections.
- `storm` takes 3.1 cores in the nodes and 0.5 in the test bed's launcher, and a relay's datagrams come to 9 MB a day; in `storm-lte`, 19. UDP and IP add nearly as much again.

## Floors

| Line | Stage | Today | No routes | With routes | Three waves: no routes, with |
|---|---|---|---|---|---|
| `storm` | Saving | 20 | 6.9 (2.9) | | |
| | `all` | 18 | 6.9 (2.6) | | |
| | `switching` | 37 | 25 (1.5) | 20 (1.8) | |
| `roomy-storm`† | Saving | 327 | 6.9 (47) | | |
| | `all` | 292 | 6.9 (42) | | |
| | `switching` | 216 | 25 (8.8) | 20 (11) | |
| `feeder` | First wave | 35 | 10 (3.5) | | |
| | Later waves | 74 | 49 (1.5) | 38 (2.0) | |
| | Whole | 99 | 58 (1.7) | 47 (2.1) | 30, 26 |
| `feeder-packed` | Whole | 79 | 58 (1.4) | 47 (1.7) | 30, 26 |
| `feeder-kill` | Whole | 395 | 58 (6.8) | 48 (8.3) | 30, 26 |
| `crowded` | Whole | 271 | 45 (6.1) | | 45, 45 |
| `storm-kill`† | `all` | 709 | 6.9 (102) | | |
| | `switching` | 831 | 24 (34) | 20 (41) | |
| `slow-leader` | Saving | 380 | 6.9 (55) | | |
| | `all` | 518 | 6.9 (75) | | |
| | `switching` | 561 | 25 (23) | 20 (28) | |
| `mass-trip` | `all` | 193 | 6.9 (28) | | |
| | `switching` | 204 | 29 (7.0) | 25 (8.2) | |
| `restoration` | To the permit | 182 | 68 (2.7) | 56 (3.3) | 41, 34 |
| `storm-lte` | Saving | 572 | 108 (5.3) | | |
| | `all` | 525 | 108 (4.9) | | |
| | `switching` | 505 | 171 (3.0) | 145 (3.5) | |
| `feeder-lte` | First wave | 245 | 119 (2.1) | | |
| | Later waves | 418 | 335 (1.3) | 244 (1.7) | |
| | Whole | 578 | 471 (1.2) | 334 (1.7) | 301, 235 |
| `restoration-lte` | To the permit | 1,000 | 507 (2.0) | 372 (2.7) | 372, 275 |
| `feeder-radio` | First wave | 2,102 | 795 (2.6) | | |
| | Later waves | 2,996 | 1,903 (1.6) | 1,283 (2.3) | |
| | Whole | 5,673 | 3,567 (1.6) | 2,358 (2.4) | 2,221, 1,680 |
| `slow-relays` | Whole | 6,083 | 6,053 (1.0) | | 3,026, 3,026 |
| `devices` | `all` | 167 | 104 (1.6) | | |
| | `switching` | 177 | 124 (1.4) | 121 (1.5) | |
| `flood-32000` | Saving | 505 | 6.9 (73) | | |
| | `switching` | 581 | 24 (24) | 20 (29) | |

An empty cell is a floor that routes do not lower. † The host [withheld time](#figures).

## Processor time

These are from a third machine (`-seed 330000`), on which a waking datagram took 36 µs.

| Work, in ms | Nodes | Floor | Ratio | Test bed besides |
|---|---|---|---|---|
| A move | 1.7 | 0.18 | 9.5 | 0.70 |
| An epoch | 5.8 | 1.8 | 3.1 | 0.63 |
| Its agents' part | 3.2 | 1.0 | 3.1 | |
| A saved status, in all of its zones | 14 | 4.4 | 3.1 | 1.5 |
| An idle second: a relay that reports | 0.23 | 0.01 | 31 | |
| A relay polled every 20 ms | 24 | 2.7 | 8.7 | 14 |
| A site polled every 100 ms | 4.4 | 0.55 | 8.1 | 3.5 |
| A zone's agents | 15 | 0.37 | 42 | |

**Polling outweighs all else.** At that cost, Larkspur's relays on Modbus would idle at 115 cores in all, and its sites at 6.
