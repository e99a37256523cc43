# Find a dead leader when there is work for it

## Problem

Two targets pulled against each other. Across a leader kill we were only 1.4 to 2.5 times better than
etcd, since both waited out 100 ms of silence. And idle Larkspur cost 1.6 to 2.2 cores, with a third of
its messages in the heartbeats that measured that silence.

## Options

`sim`, Larkspur, 2 ms links, 500 changes a second, every leader killed every 5 s. Times are in ms.

| Option | p99, switching/all | Worst zone | Longest | Idle messages a second |
|---|---|---|---|---|
| Heartbeats every 33 ms (commit e225a73), seed 11 | 69/94 | 136 | 156 | 27,200 |
| Heartbeats every 8 ms | Not built: 29,000 more messages a second, and no room for a hiccup | | | |
| Alerts and probes, seeds 11 and 12 | 35/40, 48/41 | 60, 89 | 96, 414 | 20,700 |
| **The same with no split votes and a second alert**, seeds 12 to 14 | 42/42, 50/46, 40/42 | 69, 74, 78 | 97, 115, 108 | |
| **And slower renewals when idle** | | | | 15,100 |

The kernel's "port unreachable" would find a killed process sooner still, but not a lost machine or a
cut cable, so it would have flattered the benchmark. It was not built.

A dead leader harms nobody until a site has something to say, and that site knows. So it tells the
followers, at the cost of two datagrams for each zone, and the heartbeats can be slow. Followers count
probes and not time: on a starved machine their own timers slip too. Waiting about as long as an election
takes (five round trips) bounds the loss either way.

The slower renewals are for relays with one group, two thirds of Larkspur's, and for sites' promises,
which kept 2.3 s in reserve and now keep 1 s.

## What went wrong

- With no jitter in the turns, two followers could each grant the other's pre-vote and then split the real
  one, three times running in one zone: 414 ms. Now the one with the higher number yields.
- Alerts were first dropped if one had gone in the last 20 ms. A leader that died just after passing on an
  entry was then found only at the site's retry, 35 ms later. A site now alerts again for as long as it waits.
- A follower that had been cut off took its own second of silence for the leader's slowness, and became
  patient. Silences over 500 ms now teach nothing.
- A leader woken from a pause renewed a site's promise before it noticed that it had no majority, and so
  broke P6 (search seed 1172297, one in 200,000). The order was as old as the agent. It now resigns first.
- Raft held a new leader's first epoch back for a round trip, behind its own empty entry.
- With two agents side by side and the third on radio, losing one of the two left the zone without a lasting
  leader: the other kept the dead one's round trip, and stepped down 0.5 s after each election. If that one was
  only deaf, its pre-votes also came faster than the others' answers, so they yielded for ever. An agent that has
  stopped answering is now left out of the round trip, and is yielded to once a term.

LTE (seeds 11 to 13, 60 s each) and radio (seed 12) had no election.

## After the vote

Tuned again to match (5 ms ticks, 50 ms elections), etcd took 134 to 162 ms, so the margin was thin. Three
round trips lay between the vote and the first move: the first certificate, the relays' reports, and a second
epoch together with the confirmation of their stamps. Now the alert carries the status into the first epoch,
that certificate serves as its notice, and a move needs no stamp if it gives no longer lease. On seeds 21 to
23, with direct signatures, the p99 went from 26/32, 26/30 and 21/36 to 20/25, 22/22 and 20/29.

Since [the beat](the-beat.md), probes and lateness are those of a pair of processes, and no longer of each zone.
