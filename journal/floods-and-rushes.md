# Floods and rushes

## Problem

With [giving way](giving-way.md), the highest rate was 1.4 to 1.7 times etcd's, and a mass trip took 195 ms. A profile at 24,000 changes a
second showed no hot spot: signing was 3% of the agents' time, writing the history 2%, and the busiest process used a fifth of a core. Two fifths
was system calls and wake-ups, spread over 2,700 epochs a second. So the cure had to be fewer epochs and datagrams, not cheaper ones.

Figures are single runs on quiet 32-core virtual EPYC machines, packed by 250; p99 is switching/all in ms. Rows that share a
table share their seeds, but machines differ by half, so only a table's own rows compare.

## A flood

Three things escaped giving way. An epoch that moved a relay never waited, and in a flood most do. Sites went on reporting 20 times a second. And
giving way followed only the queues, which it empties: each zone returned to full speed, filled the machine, and gave way again.

| 48,000 changes a second | p99 | Epochs | Fallbacks |
|---|---|---|---|
| As it was | 2,687/1,991, breaking P4 | 14,109 | 182 |
| Epochs that move a relay are 100 ms apart, past half-way | 1,335/1,229, breaking P4 | 8,185 | 168 |
| And sites merge for 100 ms, and alert late | 2,007/1,458, breaking P4 | 9,236 | 153 |
| And a slow recovery, held permits, and a rise for each change that outruns its save | 352/367 | 5,956 | 0 |
| The same, with such epochs 200 ms apart | 471/479 | 4,180 | 4 |

The fourth row had three ideas, so they were taken apart.

| 56,000 a second | p99 | Fallbacks |
|---|---|---|
| A recovery three times as slow, alone | 1,245/901, breaking P4 | 88 |
| **A rise for each change that outruns its save, alone** | 397/389 | 18 |
| And permits held until the next epoch | 406/408 | 14 |
| And agents under `SCHED_BATCH` | 365/377 | 7 |

Outrunning measures the demand, which giving way does not hide. It counts once in 100 ms for each site, so one busy site cannot slow a
zone on a machine that copes. Held permits cost energy and gained nothing.

The fallbacks came from the first half second, before any site had been told of a backlog. A site now merges as soon as its own
status is late. At 60,000 a second, three runs had 8, 7 and 66 fallbacks without that, the last breaking P4; two with it had 0 and 5.

## A rush

On a loaded machine, a mass trip's reports straggled over tens of milliseconds, since each went with two alerts and was repeated when late. A zone
took four epochs on average, and up to ten, to save them. With the agents' disks in memory the trip took 99 and 101 ms in place of 158 and 146, so the
syncs of those epochs were a third of it.

| 85% trip | p99 of `switching`, two runs |
|---|---|
| As it was, on a slow machine | 379, 264 |
| There, alerts that back off | 248, 266 |
| There, notices held while a crowd is in flight, alone | 264, 221 |
| There, alerts that back off and start late | 221, 160 |
| The same, on another machine | 158, 146 |
| **There, with one epoch for the crowd and notices after it**, and larger reads in the test bed | 120, 111 |
| And agents under `SCHED_BATCH` | 130, 87 |

Holding notices and late alerts had each been tried alone before, and judged useless from two runs. They work together.

Late alerts have a price, which was measured on a third machine:

| The first alert goes | 85% trip | `leader-kill` |
|---|---|---|
| With the report | 167/154, 134/108 | 108/116 |
| After one round trip | 161/151, 172/162 | 109/124 |
| **After two, and 10 ms** | 100/92, 131/124 | 139/98 |

A dead leader is found about 20 ms later. In return no follower is woken by a change that is saved in time.

## What pickups force

`with_blocked` had seemed up to 90 ms beyond `forced_by_pickups`. Every such sample in `sim` was ended by a later change while its relay was
still picked up, and the checker gave those a forced time of 0. It was the measure that was wrong.

## Polled inverters

With a poll of 100 ms and 10 ms to obey, two runs took 141 and 143 ms. Of the 40 after the poll, 14 passed before the limit was even written. Each
request waited its millisecond at the gateway. Idle time now counts towards later requests, up to 10 ms. Counting the time to obey from the write's
acknowledgement would save 4 ms more, but an inverter may acknowledge a limit and apply it later.

One sample of an earlier run never ended. That run was not kept, but a cause was found: the checker's hysteresis followed statuses that fell between two polls, so it put
a site in another band than its node could know of, in 8 of 3,373 reports. It now takes the node's band where the status allows either.

## The storm

Its p99 is a move that waits for a neighbour's. [Two designs that shorten that](waves.md) had been built and dropped. Two more were tried.

| Idea | Before | After |
|---|---|---|
| Hold back the renewal of a relay that is about to move, so that no pulse is in its way (ae97472). `sim`, seeds 71 and 72 | 18.3, 25.6 | 18.2, 25.5 |
| Spin, and do not sleep, when a timer is within 1 ms. One run, on a busy host | 28, on 4.2 cores | 33, on 7.5 |

## What is left

- The trials' variants were switches in a build that was not kept, so those that lost have no commit.
- With the host holding back a third or more of the machine's time, 959e009 took 289/311 at 500 changes a second, 252 for a mass trip, and broke P4 at 64,000 a second. The
  last release took 45/50 on the first of those just afterwards. Giving way cannot tell a queue of its own making from the host's.
- At 500 changes a second `all` takes 57 ms, against 43 before rushes and [rationed notices](crowded-cores.md). Their shares were not measured.
- A flood still costs a few relays their leases.
- One restoration on LTE took 2,855 ms. Twelve runs in `sim`, its seed among them, took 1,407 at most. The cause was not found.
