# Whole feeders on a crowded core

## Problem

At ten times Larkspur on 600 one-core machines (3ee89e3), an order for 360 feeders broke P4: `feeder` p99 was 1,327 ms, and 2.5% of moves were late. Single
relays' processes stood still for seconds while their neighbours took notices. The storm alone gave 127 ms for `switching` and for the worst zone, 243 for `all`,
548,000 datagrams a second, and 78 cores: agents 41, relays 24, sites 7 and grids 6. Each of the 195 substations had one core for its relays and sites.

## The cause

One machine shows the same, with `taskset` giving two substations one core. At 300 changes a second, one run each:

| | `feeder`, longest | P4 |
|---|---|---|
| As it was | 1,104 ms | Broken |
| Relays and sites under `SCHED_FIFO` | 322 | Held |
| The same build with `GOGC=400`, so that relays did not collect garbage in the run | 303 | Held |

So it takes both. The kernel shares a core equally, and a process that has had more than the others waits until each has had as much. A collection takes as long as dozens of
notices, so with 300 processes ready it costs hundreds of times its own length. That wait ends as soon as the core is idle, but giving way only to a
queue holds the core just full. This was inferred from the three runs, and not from a trace of the scheduler.

Counting messages in `sim` showed waste too. A move took a grant, a report that the relay was still blind, another 4 ms later that it was not, and two notices.

## Options

`scripts/crowded` is the method: 16 mixed feeders at 600 changes a second, on two cores for the field and six for agents, with five feeders ordered every second. Four
builds ran side by side on a quiet 32-core machine with one disk. Each figure is one run of 85 samples, so its p99 is about its longest; seeds 100 to 102.

| Build | `feeder` p99, ms | Median | Relays' cores |
|---|---|---|---|
| As it was (78a965d) | 943, 780, 432 | 176-264 | 0.65-0.70 |
| Few allocations for a notice, and no JSON between a node and its modelled device (3cff281) | 337, 434, 277 | 145-181 | 0.58-0.67 |
| And one report and one notice for a move (9571ae4) | 381, 545, 248 | 142-160 | 0.59-0.67 |
| **And a ration of notices for a zone that has had to give way** (75a7d8c) | 490, 257, 241 | 134-166 | 0.44-0.50 |
| That, under `SCHED_FIFO` | 213, 222, 241 | 112-125 | 0.52-0.60 |
| That, with `GOGC=400` | 237, 221, 262 | 124-147 | 0.55-0.59 |
| A fixed ration of 60 ms in its place | 208, 243, 256 | 126-147 | 0.40-0.43 |
| The ration, and notices only once a second, as if they rode on heartbeats | 195, 200, 204 | 113-126 | 0.13-0.14 |

The last four are in a87efb0. Their runs waited a fifth as long for the host's cores as the first four's, which favours them. Only the step from the first row is larger than runs differ.

- `SCHED_FIFO` needs a privilege, and a full core would then starve whatever else the machine runs, its tunnel included.
- `GOGC=400` only puts collections off beyond a short run. The busiest site's process grew from 4 to 9 MiB.
- A fixed ration adds up to 60 ms to `all` in a busy zone on machines that have room. The chosen one does nothing until there has been a queue.
- With notices once a second, `all` was 1,000 ms. Nothing queued, so nothing merged epochs either: there were six times as many, and agents took 3.1 cores in place of 1.1.

## Where the rest goes

Both profiles are flat, as is usual on cold caches. Of a field core's work about 40% is going to sleep and waking, and 8% opening datagrams. Checking the certificate is under a fifth of a move.
An agent spends 28% sending, 16% on its disk, 8% on signatures and 4% on the test bed's history. So these were not built:

| Idea | Why not |
|---|---|
| Vouchers for moves | P3 wants signatures that a third party can check |
| One check of a certificate for a machine | Nodes would have to trust a neighbour's process. `--pack` does it within one |
| Reading the clock less often | 8% of a field core at most, and leases rest on that clock |
| One renewal for a substation | Sites are a tenth of the cores |

The tunnels' delay of a first packet was not measured.

## At Larkspur's size

With a core for each substation, as in [docs/scale.md](figures-not-repeated.md), and the builds in turn on seeds 16401 to 16403:

| | `feeder` p99, ms | Median | Cores |
|---|---|---|---|
| 78a965d | 586, 287, 279 | 120-150 | 9.7-10.6 |
| 5b3eb45, which has other work on busy zones too | 157, 154, 169 | 86-91 | 7.5-8.7 |

Neither broke P4 there, so these runs show a shorter tail and not a cure. Six hundred machines could not be had to repeat the run that did.
