# A busy zone gives way

## Problem

On 600 one-core machines at 5,000 changes a second, whole feeders took 4,145 ms at p99, and two zones over 10 s (44239f0). Notices were
the suspect. Eighteen such machines showed the same: 32 mixed feeders, a site of 700 changes a second, and ten feeders ordered to fast trip and back.
A profile of the fullest machine then showed three loads, and notices were only the first.

| Step, one run each | `feeder` p99, ms |
|---|---|
| As it was | 4,578 |
| A busy site merges its reports; notices at 20 ms, and paced by the site's round trip | 6,304 |
| The pace counts tokens. Kept as a time, it had refilled whenever its interval grew | 4,403 |
| Notices give way to the measured queue; the simulated grid no longer solves a load flow for each change | 3,000 and 1,371 |
| **A grant is not repeated while its answer may only be queueing** (471b099) | 354 and 351 |

The collapse was the repeats. Each makes its relay read the device and answer, at several times the cost of a notice, and 320 relays were asked again
every 30 to 60 ms. Later runs of the same commit on the same machines gave 1,008 and 1,220, when the host took more of their time. So small differences there mean nothing.

## How far to give way

On one 32-core machine, plain Larkspur, packed by 250. Each is one run; p99 is switching/all in ms.

| Rule | 500 a second | High rate | 85% trip |
|---|---|---|---|
| Notices alone follow the queue (471b099) | 31/38 | 8,000: 864/692 | 227/211 |
| Epochs that move no relay wait too, and sites are told so | | 8,000: 319/432; 32,000: 1,155/1,917 | |
| A fixed 200 ms | | 32,000: 500/469 | |
| Rise at once, fall slowly, and allow no burst | 31/150 | 24,000: 389/426 | 112/239, 144/232 |
| **Rise no faster than time passes; a burst until half-way** (7465bc8) | 33/30 | 36,000: 479/434 | 148/137, 152/133 |

Following the queue alone oscillates, since giving way empties it. Rising at once lets one stall slow a quiet zone for two seconds, though it
is the best for a mass trip's moves. The final runs' mass trip was slower than these, on another machine of the same kind.

## Leaders

- No site waits in a change of mode, so nothing alerted the followers, and a killed leader cost 170 ms before the election. Heartbeats
  are now 30 ms apart while one is open: in `sim`, 143 ms for the feeder in place of 257.
- At 18,000 to 20,000 changes a second, runs had 13 and 4 needless elections. With a gap between probes that grows with recent alerts, they had 2 and 0, and a
  leader kill cost no more (97 ms against 105).

## What did not help

Only the last was committed. The others were built for one benchmark.

| Idea | Finding |
|---|---|
| Holding a notice while the next epoch is in flight | 85% trip: 112 and 210, against 123 and 126 |
| Alerting the followers only when a save is late | 93 and 151, and a slower failover |
| Agents at the packs' priority; probes timed by the follower's own write | No clear change |
| A tenth of the test bed's slack in delays | The storm's `switching` stayed at 28 |
| Batching messages between a node and its modelled device (452eafb) | No measurable gain; kept, as it is no more code |

Not built: reporting to only the zones whose tables name a site, since four links in five are named.

## What is left

At ten times, the rule without bursts (ede7c59) gave 2,015 ms and 4.4% of moves late, and 3ee89e3 gave 1,327 and 2.5%, on another plan. The late moves are single processes
that stand still for up to seconds, only on machines with a change of mode, while their neighbours take notices. The likely cause is the kernel's
fair shares on a full, slow core, but that was not proven. A real core does not show it. Cores rose from 61 to 78 although datagrams fell by a third, on another day's
machines and with the agents spread over more of them; the shares of those were not measured.
