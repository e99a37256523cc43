# What a move costs in a process of its own

## Problem

With a process for each node, a feeder took 300 to 550 ms at full size, and [seemed to have become slower](figures-after-serve.md).

The model is two feeders, ordered every second, with their 80 relays on one core and all else on a second. Devices are modelled unless it says otherwise.
The machine was overloaded, and one build's processor time varied by a quarter or more. Counts are far steadier. Pairs are the `feeder` median and p99, in ms.

## No regression shows

| | The model | A relay's time for a move, ms | Its threads' turns on the core | 30 feeders on eight cores |
|---|---|---|---|---|
| f9ef0a8 | 191 / 373 | 2.6 | 86 | |
| The prototype, which once took 97 to 113 at full size | 106 / 141 | 1.1 | 47 | 141 / 168 |
| 4624f1f | 157 / 177 | 1.6 | 49 | 131 / 164, 125 / 165 |
| f361695 | 125 / 146, 127 / 159 | 1.4, 1.3 | 53, 47 | 130 / 150 |

So the prototype is little or no faster on the same host, and the host is the likely cause.

## What a relay does

At f361695 a move took two stores, each of which waits three times for this disk: for the page, the inode and the flush. It also took two verifications, three or four commands to the device,
two or three datagrams in and one out, 30 polls of epoll, 80 readings of the clock, 10 futex calls and 24 sleeps of the runtime's monitor. Collection did not show.

**About half of the turns were the runtime's own.** A store wakes the monitor, which then polls every 20 µs until the process is idle. On a crowded core that takes long, since
the thread to which it has given the processor must wait for the core, behind the other relays' monitors.

An epoch that moves nothing is one wake-up, of about 60 µs, with no store or signature. A change of leader costs each relay two verifications, a reading, a report and a later store.

## What each change gains

| Change | Before | After |
|---|---|---|
| A timer slack of 1 ms in a lone gateway, so that the monitor looks only so often | 125 / 146; 1.35 ms and 50 turns | 91 / 102; 0.85 to 1.0 ms and 26 turns |
| No read for a report that came ahead of the answer | Four commands | Three. The launcher saves 15%, and the relay's gain is within the noise. A real driver seldom passes a report on in that order |
| A Modbus deadline is cleared, where it ran out and woke two threads. An idle relay, side by side, ms a second | 1.26, 1.70, 1.59 | 1.14, 1.40, 1.46 |
| Three large patterns are compiled only when used. MiB for a relay of the test bed; `epochrelay-node` never had them | 3.27 | 2.94, with others' changes of the same hour |

[A slack had lost under `serve`](served-processor-time.md), where a call that blocks holds up hundreds of nodes. Here it holds up one, for 2 ms at most.
Only the test bed used to set `GOGC=25`. The gateway now sets that itself, so a deployed one has the heap that is measured.

These totals are against f361695, and include others' work.

| | Before | After |
|---|---|---|
| `feeder`, 30 feeders on eight cores | 148 / 181, 168 / 200, 153 / 190 | 141 / 173, 133 / 214, 94 / 149 |
| Every leader killed at each order | 208 / 444, 207 / 426, 262 / 575 | 180 / 376, 165 / 247, and later 279 / 800, when even the launcher took half as much time again |
| All nodes' time for a move on DNP3, ms† | 3.7 | 2.1 to 2.6, by which idle run is taken away |
| For a status, ms† | 9.5 | 9.5 |
| An idle Modbus relay, ms a second† | 1.55 | 1.1 |

† Single runs of three feeders. f9ef0a8 took 6.3, 13 and 10.6, and the prototype 3.3, 9.4 and 1.6.

Tests: `TestOnlyALoneGatewaysThreadsSleepLoosely`, `TestAReportNeedsNoReadIfTheRelaysOwnReadingFollowsIt`, `TestNoDeadlineOutlastsItsRequest`.
`TestEveryFeederIsPartedInTheSameShares` is for `spread`, which gave the grid's machine no relay of the first feeders. That change was not timed.

## What lost

All are on top of the slack. Both patches apply to f8f80ef6.

| Try | Result |
|---|---|
| Storing a move's end 250 to 500 ms later ([patch](a-lone-move-later.patch)) | The model's median fell from 84 to 73, for a tenth more processor time. For that long a restart could take a person's choice for the zone's, unless the leader knew better. That would weaken a promise |
| Yielding the core before that store ([patch](a-lone-move-yield.patch)) | About 4%, which is noise. As a raw call it gained a tenth, but then the loop and its pulses wait behind every other process |
| A slack of 4 ms | A further tenth of the time. But a slow disk would hold the loop for 8 ms, and the 2 ms poll after a selection would take 6 |
| Raw writes and syncs, and no look at the slots' paths | Unsafe, and only a bound: a median of 70, a fifth less time, and 11 turns |
| Direct writes | No gain |
| `SCHED_BATCH` on the model; a short scheduler slice for relays that move | No gain |
| The program's text in huge pages | About 3%. I had expected cold address translation to be most of a wake-up |
| Taking a DNP3 event as shown by the answer to a read that follows it | 2% fewer requests. The event mostly comes after that answer |
| A beat that sets its own next timer | Fewer system calls, and no less time |

## At full size, the one disk is most of it

These are single runs of `feeder` on 32 cores that ran nothing else, at 120 feeders and on one seed.

| Data on | Median / p99 | Processor time in a burst, s |
|---|---|---|
| The disk | 271 / 316, 261 / 305, 254 / 286 | 7 |
| tmpfs, which keeps nothing and is only a bound | 89 / 109 | 2.7 |

A burst is 9,300 requests to a disk with one queue. In a profile of the whole machine, a fifth of all busy time was inside syncs, and most of that was spent at two of the kernel's locks:
that of the queue of flushes, and that of the throttle on write-back. Direct writes avoid only the second, and [gained little](a-lone-store.md#at-full-size).
So 1,440 processes that each sync for themselves cannot be quick on one disk. `serve` makes a few flushes of those, and gateways on their own poles share no disk.

## What is left

- **A burst is bound by the processors.** At 30 feeders relays take half of eight cores, agents a quarter, and the launcher an eighth. Of a relay's time, stores are 27%, going to sleep and waking 16%, signatures 12% and the monitor 7%.
- On one core, 80 relays need about 75 ms of processor time, and 60 even by the unsafe bound. Much less takes fewer stores or signatures, and `serve` already shares both.
- Up to three readings now race a move's store, for the sake of `serve`. On a crowded core that adds about 6% to a lone relay's turns.
- After a kill, idle zones fill the cores from about 200 ms on. A feeder that has not finished by then takes twice as long.
- An idle Modbus relay is mostly its twelve requests a second, and a status mostly one wake-up for each relay that is told.
