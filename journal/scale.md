# Ten times Larkspur on a thousand machines

The aim: 48,000 relays at 5,000 changes a second, with a p99 of 100 ms. [docs/scale.md](figures-not-repeated.md)
has the method and the present figures. Zones share nothing, so size alone adds no work to any
machine. Skew does: the busiest site makes about a seventh of all changes, and each of them is an epoch
in all four zones of its substation. Every bottleneck below was in the busiest few substations.

All rows are Larkspur at 500 changes a second, on one-core machines. Times are p99, in ms.

| Step | Machines | `switching` | `all` |
|---|---|---|---|
| First run | 30 | 1,106 (the collapse) | |
| Neighbouring zones' agents apart, and notices paced by the round trip | 30 | 41 | 89 |
| Machines of their own for agents | 96 | 36 | 230 |
| The pace forgets a longer interval | 96 | 34 | 37 |

## The collapse

Three leaders of the busiest substation shared a machine, and a queue of 3 s stood in its tunnel.
Most of their traffic was notices: a datagram to each of 40 relays that need not move, for each epoch.
Placement now keeps neighbouring zones' agents apart, and notices go out no oftener than every two
round trips, so they give way when a queue builds.

## The cure that stalled

Three times the machines made `all` worse, with the busiest machine only 59% loaded. The first guess
was lost notices, since nothing repeats one before the next renewal. But the machines' UDP counters
showed no loss, and the history put nearly every late adoption in the first 3 s, on all the
relays of a zone at once.

The pace is a token bucket, kept as the time at which it is full again. Twelve tokens spent at a long
interval, such as a slow first round trip gives, put that time seconds ahead, and it stayed there when
the interval shrank. Until then relays heard of epochs only with their renewals, up to a second apart.
Now the next token is never more than one interval after the last, and the interval falls with the newest
round trip instead of waiting for the median of five. The two were made together and not timed apart.
Relay adoptions more than 100 ms behind their certificate fell from 19,130 to 7.

Before that change, Larkspur at 3,000 changes a second on the same 96 machines gave 141 and 340 ms,
with a worst zone of 526 ms and one needless election. The busiest agents' machines were 89% loaded,
of which about 20 points were taken by the host and 20 by the tunnel. It was not run again.

## At ten times

No further change was needed: all three runs on 960 machines met the aim. They were built from the tree as
it stood at the pacing change, before vouchers, direct signatures and the new failover.

| Size | One-core machines | `switching` | `all` | Worst zone | Cores for each 1,000 relays |
|---|---|---|---|---|---|
| 1 | 96 | 34 | 37 | 54 | 2.01 |
| 3 | 288 | 34 | 40 | 75 | 1.85 |
| 10 | 960 | 47, 51 | 57, 56 | 95, 86 | 1.86 |
| 10, with 31 machines lost | 960 | 48 | 61 | 147 | |

The next limit was the core of the busiest substation's leader, which sent 7,000 datagrams a second, and that of
the machine that took them. One run had a save and an adoption of 840 ms, whose cause was not traced.

Those runs used most of the machine time that we had, so the curve was repeated on half the cores, as 240
machines of two. It is faster there, but not like for like, and it has needless elections now: 3 to 9 for each 100 zones in 20 s. Virtual machines stall for 25 ms now and then.

## Memory that grew with the utility

Memory for each relay rose by 54% from one Larkspur to ten, against an aim of 25%. Each simulated grid read the
whole utility's file, and held 17 MiB at size 1 and 81 MiB at size 10. That was thought to be all. But each launcher, which
the cost leaves out, held 74 MiB and placed all 65,000 nodes, and each cloud front made every grid sort all the solar sites.

Now `prepare` writes a file for each substation and one for each machine, and draws the fronts beforehand. A
substation's file has a grid of its own, its zones, and a few totals from which it works out its share of each event. Keeping
the whole grid's numbering in mostly empty tables would have changed less code, but still grows. One such table is
left, about 2 MiB at size 10, while a launcher writes its nodes' files.

One Larkspur's 12 shares were played on one shared machine, on 4 cores each, with even churn: alone, and as a
tenth of a utility whose other machines were left out. One run each:

| Size | Nodes and grids | Of which the 12 grids | Each launcher |
|---|---|---|---|
| 1 | 5.3 cores, 2,614 MiB | 0.16 cores, 119 MiB | 34 MiB |
| 10 | 6.2 cores, 2,642 MiB | 0.17 cores, 118 MiB | 33 MiB |

The difference in cores is nearly all in agents and packs, which see nothing of the size; the machine's other load varied.
What the machines need at size 10 fell from 31 MiB to 12.

All 120 shares of size 10 were also played on that one machine, with other work on it. They wanted more cores than it had,
and broke P4 and convergence. P5 broke once too: a starved grid opened a breaker 0.56 s late, so a pickup outlasted its relay's stagger.

A Larkspur's histories come to 21 to 24 MB. Over a third of that is certificates,
which are mostly random bytes. `gzip -9` saves 4%, and `xz -6` 29% for a new dependency, so the format stayed.

## Not built

- **One notice for all the relays behind one address.** It would remove most of a busy zone's
  datagrams here, but only because the test bed packs relays; real ones have an address each.
- **Moving leaders off busy machines.** It needs load figures that agents do not exchange.

## The figures of 19406e2, with the idealised relay

### Method

Each run is played at commit 19406e2 with [`spread`](../docs/reference/testbed.md#across-machines) and `--pack 250`, from a fresh
seed. It lasts 20 s: 17 s of churn with a skew of 1.1, and 14 s of faults. No delay is injected. For each Larkspur
there are 500 changes and 2 faults a second, and 24 machines. Each machine runs about 15 agents, and the relays, sites
and simulated grid of one or two substations. The `tenfold` scenario is the same load, for longer and with 2 ms links.

The machines are virtual: two AMD EPYC cores and 8 GiB each, with a sync under 1 ms. They are joined by
tunnels with an MTU of 1,500 and a round trip of about 2 ms, which run on those same cores. Machines differ in
speed by up to a factor of two, and tunnels vary from run to run. Each row is one run.

### Settle times

In ms; the [report](../docs/reference/report.md) defines each figure.

| Size | Machines | Seed | `switching` median, p99 | `all` median, p99 | Worst zone | Longest, of both | Elections |
|---|---|---|---|---|---|---|---|
| 1 | 24 | 9201 | 6, 25 | 8, 29 | 75 | 119 | 11 |
| 3 | 72 | 9202 | 6, 28 | 9, 32 | 94 | 149 | 25 |
| 10 | 240 | 9203 | 6, 35 | 10, 46 | 102 | 183 | 38 |
| 10 | 240 | 9204 | 7, 29 | 9, 34 | 114 | 196 | 47 |
| 10, with 11 machines lost | 240 | 9205 | 7, 38 | 10, 47 | 93 | 179 | 85 |

P1 to P5 held in every run, no relay fell back, and the [audit](../audit/README.md) passes all five. P6 was not put to
the test, since no zone lost its majority. At most 0.4% of `switching` samples were blocked, and are not in these times;
the longest took 1.06 s. Clocks agreed to within 14 ms. That does not enter the settle times, since one
clock stamps both a change and its switches.

The busiest site makes about a seventh of all changes, so its zones work harder as the utility grows. Where no
machine was lost, every election was needless: a leader that [keeps work waiting](../docs/reference/protocol.md#replacing-a-leader) for 25 ms is replaced.

### Cost for each 1,000 relays

For the nodes and the simulated grid, without the tunnels. Memory is PSS.

| Size | Cores | Datagrams a second | MiB |
|---|---|---|---|
| 1 | 1.45 | 21,200 | 584 |
| 3 | 1.30 | 19,400 | 573 |
| 10, both runs | 1.21, 1.15 | 17,400 | 553 |

Cost falls with size, since a busier zone merges more changes into each epoch.

### Machines lost

At 8 s, 11 machines had all their processes killed with SIGKILL, for good. That took 1,920 relays with their sites, and one agent
from each of 172 zones, among them all four of the busiest substation. The 47 zones that lost their leader had
another after 26 to 214 ms, with a median of 77 ms; an idle zone takes longer to notice. The 401 samples that the dead
nodes left unfinished count as blocked. The machines themselves stayed on the network.

### Checking

A run of size 10 leaves 1,000 MiB of history, with 258,000 epochs. `check` takes 5.9 s and 661 MiB for it on 8 cores.
That memory goes with the size of the grid, [not the length of the run](checker.md#memory-over-a-long-history).

### Long runs and power loss

| Run | Machines | Extent | Result |
|---|---|---|---|
| `chaos` for 30 minutes, `--pack 20`, seed 9312 | One, 8 cores | 122,618 changes, 3,315 transfers, 105,050 failures, 17,894 faults | P1 to P6 held; least margin 0.301 s |
| The same, `--pack 10`, seed 9311 | One, 8 cores, of which its host took 28% | 122,547 changes, 3,353 transfers, 105,050 failures, 17,966 faults | **P4's 500 ms was broken:** 2.2% of moves on a healthy network were late. All else held; least margin 0.300 s |
| 24 feeders for 330 s with `spread`, `--pack 50`, seed 55579 | Six, 2 cores each | 24 power losses, 12 of them of all six at once; 13,531 changes, 229 transfers, 1,427 faults, and the scenario's kills, pauses and partitions | P1 to P6 held; none of 59,359 acknowledgements lost; least margin 0.302 s |

All ran the code of commit 19406e2. The machines are virtual, and a power loss drops their unsynced writes. The
[audit](../audit/README.md) passes all three histories, but finds `chaos` too seldom calm to judge its 500 ms.
The six machines' clocks were known to within 29 ms, which left 6% of the checks of P2 and 8% of those of P3 [undecided](../docs/reference/report.md).
Seed 9311 was played again on commit e60e09b, on 8 real cores, of which it used 4.9. It had 122,555 changes, 3,373 transfers, 105,050 failures and 17,952 faults.
P1 to P6 held, with a least margin of 0.300 s.
`chaos` wants 8 real cores when packed, and more with a process for each node. On 4, about a tenth of moves are late.
