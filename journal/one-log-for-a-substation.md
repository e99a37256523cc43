# The ceiling of one log for a substation

## Problem

Each feeder has its own log, but a substation's four feeders hear the same sites. So each change is reported, logged, signed and acknowledged about four times.
[We guessed](lulls.md#what-was-not-built) that one log for all four would save three quarters of the agents' time. **It saves a half by count, and two fifths as measured.** It is not merged.

## The count

Shares are of the agents' time on the slice of target A at 81497b17, in %. Three quarters could be saved only if everything were for each zone.

| Cost | Today | With one log | Why |
|---|---|---|---|
| Raft, signatures and their check | 23 | 6 | One epoch in place of four |
| Opening sites' reports, and answering them | 9 | 3 | One report for a change. Relays' reports stay |
| Loops, looking for trouble, clocks, views, the record's context | 17 | 4 | A quarter of the agents |
| Disk, and encoding the state | 10 | 5 | The four zones tick together, so they share their syncs already |
| Sending and receiving | 7 | 5 | They share their packets too, and notices are most of the bytes |
| Notices and vouchers | 7 | 7 | One for each relay in each tick |
| Leaders' steps, relays' polls and beats | 13 | 8 | Mostly for each relay |
| Writing and copying the record | 10 | 6 | Fewer files, and the same lines |
| The test bed's history | 4 | 2 | |
| All | 100 | 46 | |

## The prototype

[The patch](one-log-for-a-substation.patch) applies to bac2f057. It makes one feeder of each substation's four in the generated grid, with the same lines, relays and sites.
The unchanged planner and agents then run 30 zones of 160 relays, and the checker judges them. Set `SPEED_ONE_LOG=1` for `plan` and for `run`.

Runs were in turn, with the tick held at 160 ms, on six cores of a machine that others used too. Both pairs below kept every promise.

| | A log for each feeder | One for each substation |
|---|---|---|
| ms for a change | 3.18, 3.61 | 2.02, 2.06 |
| Epochs a second | 713, 732 | 177, 185 |
| Steps a second | 10,600, 10,900 | 3,100, 3,200 |
| Datagrams to agents, and to sites, a second | 5,200; 5,400 | 1,900; 1,500 |
| Garbage, MB a second | 33, 37 | 17, 17 |
| An idle relay's p99, ms | 268, 268 | 207, 252 |

That is 36 and 43% less, on top of [the other savings](the-cost-of-an-epoch.md). Three unchecked pairs on a busier machine had 31, 40 and 43% less. In a fourth the machine starved the feeders' logs, which managed only 203 epochs a second, and broke P4.
The feeders' logs take 2.9 ms or less on a quiet machine, so one log would take about 1.7 there. That was not measured.

It is rough in two ways. An order moves a whole substation, and 6,420 relays moved in a run against 8,580, which flatters it. And it has none of the bookkeeping that four feeders' modes and holds would need in one log.

In its profile the disk is largest, at 11%, then Raft at 10, and the record's copies and sending at 8 each. Notices, vouchers, polls and beats together are 20%. So **the rest is for each relay, or for each sync**.
One log would not reach 1 ms without one notice for a process as well.

## What it would cost

- One election, a stuck change or a lost log would stop four feeders. Today each stands alone.
- Entries, certificates and vouchers are four times as long. A follower's 160 vouchers no longer fit one datagram.
- Relays' and zones' names, keys, the record and every stored log would need a migration.
- The prototype's plan took over ten minutes against one, on a busy machine, since a zone's modes multiply. A real design would keep each feeder's plan and decisions, and share only the log.
