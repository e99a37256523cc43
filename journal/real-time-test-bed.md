# Keeping the test bed out of its own measurements

The first runs on real processes reported broken promises and slow tails. Most were the test bed's
doing, and one was the product's.

## Writing the history

A record must be safe from SIGKILL before anything that follows from it is sent, so writing it lies
on the switching path. Three copies of one loopback run were played at once, twice, while other work
used the disk:

| Raw history, agents' disks | Switching p99 in ms |
|---|---|
| `write(2)` on ext4, ext4 | 39, 13 |
| `write(2)` on tmpfs, ext4 | 21, 9 |
| Both on tmpfs | 15, 6 |

So the history cost more of the tail than the agents' syncs did. The likely cause is the update of
the file's time, which waits for the journal. Tmpfs would leak memory after a SIGKILL, and a pipe to
the launcher would lose records with the machine. Each process now copies its records into a mapped
window of its file, and meets the file system once in 60 records or so.

## False alarms

| Report | Cause | Change |
|---|---|---|
| A pickup on load | The pickup and its fault had one stamp in two files, and were merged in either order | A feed holds from 1 ns after its cause |
| A switch during a pickup | The process waited 4 ms for a core between switching and telling | The record carries the model's time of the switch |
| A backup tripped though its primary had | The grid process waited 270 ms for a core, so the breaker was slow | The grid runs at a higher priority where it may; the checker counts such a trip as undecided |

The second showed a real window too: the relay read its device, then spent 100 µs on signatures, then
switched. It now checks the signatures first.

## A wrong turn

On two overloaded cores a backup's process missed its deadline by seconds, and P1 broke. The design
assumes that a frozen relay trips nothing, so for a while a relay that ran 100 ms late recorded a
pause for itself. That would have excused a lost timer just as well, and taken slow samples out of
the p99. It was removed in commit 6ba93fe. Missed deadlines are counted and printed, and excuse nothing.

That left a false alarm: the model went on protecting on a stale group, which no deployed relay does,
since it has a watchdog. Twelve relays that were stopped from outside for 6 s, in cut-off zones, broke
P1 and P4 six times each. `TestStarvedRelaysFallBackOnTime` plays that.

| Option | Why, or why not |
|---|---|
| Record a pause | As above |
| A countdown in the model, armed with the node's deadline | It would hide a node that falls back at the wrong time, and defeat the `lone-fallback` control |
| Run every late timer of the node as of its time | Any work that a node defers would be recorded sooner than it happened |
| **Step the node as of its time, only from its lease's end until it is on its default** | The node's code still decides, no grant is taken in any sooner, and the checker is unchanged |

The test now passes, and `lone-fallback` still breaks P1 and P4 on real processes. The price is that a
late timer of the event loop no longer shows as a late fallback, only in the count of missed deadlines.
A process that is killed before it has caught up still leaves its stale group in the history.

## Across machines

| Option | Why, or why not |
|---|---|
| One launcher sends orders to all | Its work grows with the utility, and machines would take orders from the network |
| **Each plays the whole timeline of its substations, and acts on its own nodes** | Only who leads has to be shared. If that news is lost, a failure aimed at a leader may hit another agent, or none. |

A substation's relays, sites and grid stay on one machine. Then a change, the switches that follow
and every trip are timed by one clock, and the measured clock error touches only what agents record.
A share that starts again reads its own raw history to learn what died with it, which needs no
heartbeat; its nodes count as down from its last record, slightly before the truth.

## The first full-size runs

`epochrelay run NAME --out out`, at Larkspur's size with a process for each node: 6,588 in all. The
machine was a 32-core virtual Xeon with ext4, shared with other work over which the run had priority.
Links take 2 to 3 ms unless the scenario says otherwise. Each line is one run, in which every promise
held.

| Scenario | Switching p99, ms | Samples | All relays p99, ms | Faults (in mid-switch) | Least margin, s | Cores |
|---|---|---|---|---|---|---|
| `storm` | 21 | 1,916 | 18 | 1,190 (353) | 0.303 | 4.9 |
| `cloud-front` | 24 | 321 | 21 | 444 (43) | 0.304 | 5.6 |
| `loopback-storm` | 6.5 | 2,123 | 6.9 | 118 (1) | 0.304 | 3.0 |
| `fast-storm` | 39 | 8,528 | 41 | 50 (0) | 0.305 | 16.4 |
| `leader-kill` | 42 | 18,053 | 48 | none | | 17.8 |
| `mass-trip` | 111 | 2,024 | 109 | none | | 4.2 |
| `transfers` | 25 | 3,147 | 17 | 551 (154) | 0.303 | 4.2 |
| `day` | 71 | 3,819 | 62 | 1,971 (1) | 0.304 | 10.1 |
| `lte` | 371 | 1,797 | 365 | 118 (3) | 0.304 | 4.8 |
| `radio-mesh` | never: 191 samples did not end | 2,815 | 2,212 | 242 (10) | 0.304 | 6.5 |
| `partial-switch-partition` | 236 | 15,528 | 218 | 663 (468) | 0.302 | 6.7 |
| `partial-switch-pause` | 897 | 18,619 | 795 | 685 (482) | 0.303 | 7.4 |
| `mid-switch-faults` | 6,357 | 6,216 | 6,423 | 834 (691) | 0.303 | 7.0 |
| `chaos` | 995 | 7,828 | 1,032 | 1,201 (399) | 0.302 | 5.3 |

These depend on having the cores. Without priority, the storm's p99 was 37 to 110 ms as the other
work varied, and `partial-switch-partition` broke P4's 500 ms. A second `loopback-storm` gave 17 ms.

| Process | Memory (PSS) | Threads |
|---|---|---|
| A relay | 2.2 MiB on average after the storm; 3.5 after `day`, and 3.9 at most | 3 or 4; in about half of the runs, some had 5 |
| An agent | 6 to 7 MiB | Up to 5 |

| With `--pack 250` | Cores | Result |
|---|---|---|
| `idle`, on loopback | 0.8 to 1.0 | |
| `idle`, with 2 ms links | 1.7 | The simulated delay doubles the wake-ups |
| `storm` for 20 s, on 4 cores | 2.1 | p99 22 ms |
| The same at half the size, on 2 cores | 0.9 | p99 34 ms |
| The same at full size, on 2 cores | All | Too much: p99 0.9 to 3.6 s, which breaks P4 |

A minute of the storm leaves 8.7 MB of packed history across all machines.
