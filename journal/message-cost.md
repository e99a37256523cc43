# A message costs its wake-ups

## Problem

Idle Larkspur, packed, took 1.7 cores for 27,000 messages a second: 63 µs each. In `perf record -a -g`
a quarter of that was the interrupt that wakes an idle virtual core, and a fifth was Go's scheduler going
to sleep and waking. The rest was flat, as is usual for code that runs on cold caches. And the test bed
woke each receiver twice, once to take the datagram and once when its delay was over.

Figures are from quiet 32-core virtual EPYC machines, with `go run ./bench -source`, in runs of 7 to 12 s.
Each is one run; p99 is switching/all in ms. The rows of a table share their seeds. Cores vary by 15%
between runs of one build, so smaller differences mean little.

## Fewer wake-ups for the delay

| Option | Idle, packed: cores | `rate-500`, a process each: p99 | Its cores |
|---|---|---|---|
| The receiver holds each datagram | 1.61, 1.33 | 49/51, 26/24, 28/28 | 15.4, 13.1, 14.3 |
| The agent holds both ways, dozes, and wakes at most every 0.5 ms | 1.21, 1.21 | 24/22, 25/22, 28/28 | 11.1, 10.3, 11.1 |
| **The same, but one wake-up serves all that is due within 0.5 ms of the first** | 1.05, 1.14 | | |

An agent dozes by leaving its socket unwatched while its next timer is within one delay: nothing that
arrives can be due sooner. The kernel's stamp then gives each arrival's time. No datagram is early
(`TestEveryDatagramArrivesAndNoneEarly`). What an agent holds for relays and sites stops when it is killed
or paused, so that is done only on links of up to 5 ms, and never between agents.

Not built: `netem` needs privileges, and a process that stands for the wire would have to wake
thousands of times a second when idle.

## Who gets a core

| Option, a process each | `rate-500` | `rate-2000` | Its elections | `leader-kill` |
|---|---|---|---|---|
| All alike | 24/22, 25/22, 28/28 | 170/182, 142/147 | 21, 20 | 143/168, 230/224 |
| Relays and sites at nice 10 | 22/20, 25/21, 24/24 | | | |
| The same, and `SCHED_BATCH` | 22/19, 24/20, 23/23 | | | |
| **Relays and sites `SCHED_BATCH`, agents at nice -10** | | 142/139, 121/131 | 17, 9 | 162/141, 168/161 |

The last has the proportions of the third, but does not put relays behind the machine's other work.
Leaders are still deposed needlessly at 2,000 changes a second.

## What did not help

| Suspect | Finding |
|---|---|
| `sendmmsg` for a step's 40 datagrams | Not built. `sendto` is 15% of the profile, but 14.5% lies in `udp_sendmsg`, which would still run for each; 10.5% is waking the receiver |
| `O_DIRECT` for the state (4a5a4ab) | `rate-16000`, packed: 983/1,016 and 999/1,073, against 238/245 and 247/254 |
| Not reading the grid's cable when the last poll found it empty (5d51904) | 3% of the profile, but no gain in a run: idle 1.23 and 1.44 cores; `rate-2000` 194/184 and 147/154 |
| Clock reads as system calls | 2.6% of the profile; left |
| Our epoll inside Go's | 2.4%; left |
| Writing the history | 5%; left |
| Garbage collection | Under 2%. First touches of fresh pages are 8% in a run's first seconds |

## What is left

Idle and packed misses its one core: three more runs took 1.33, 1.08 and 1.17 of 32, against the
baseline's 4.2 to 4.5. Confined to two cores, one run took 0.98.
Each second a leader wakes about 89 times, a follower 20 and a pack 73. An eighth of the agents'
wake-ups are of the runtime's monitor thread, probably roused by writing and copying the retained record.

## The rival's election timeout

Once our agents gave up on a leader sooner, etcd's heartbeat and election timeout were tuned again.

| Heartbeat, timeout in ms | `leader-kill` | `rate-8000` | `rate-16000` | `rate-32000` |
|---|---|---|---|---|
| 20, 100 | 263/247, 186/197 | 351/275 | 452/388 | 16,980/17,267 (14 elections) |
| 10, 50 | 162/143, 176/195 | 371/293 | 456/370 | 11,053/11,149 (15) |
| **5, 50** | 157/162, 134/135 | | 502/429, on another machine and seed | |
| 5, 25 | 201/205, 147/162 | 337/280 (1) | 13,604/13,907 (52) | 11,134/11,280 (30) |

The rate lines had no elections but those shown, and nor had the storm at 5 and 25.
