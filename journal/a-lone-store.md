# A store in a process of its own

## Problem

With a process for each node, a feeder took nearly three times as long as under `serve`, and separate disks [did not help](larkspur-on-90-machines.md).
A profile of 1,200 relays, taken while their feeders moved through a leader's death, gave these shares of their processor time:

| Work | % |
|---|---|
| The loop: datagrams, signatures and the state machine | 33 |
| The goroutine that stores, of which the kernel's sync is 12 and JSON 3 | 28 |
| Go's scheduler and poller | 21 |
| The runtime's monitor | 15 |

A blocking call wakes the monitor, and the process's only processor is handed to another thread and back.

## Options

| Option | Verdict |
|---|---|
| io_uring | An earlier prototype gained a third. Its worker is a fifth thread in each process, and 6,500 processes then run out of thread ids |
| Linux's asynchronous writes, from the loop | Not built. Submitting one can itself wait, for a frozen file system or for the journal that takes the file's new time, and the loop must not |
| **A thread that the runtime takes to be in one endless system call** | Built, and [taken out again](#at-full-size). The loop lays the slot out, and the two wake each other through eventfds. It is one of the four threads that the process has anyway |

In a C program, 400 processes on a shared ext4 disk each stored once, at the same instant. The times are the medians of eight bursts.

| Write, with its sync | Half are done, ms | All are done, ms | Processor time for each, µs |
|---|---|---|---|
| A page, through the cache | 14.5 | 19 | 124 |
| **A page, direct** | 9.7 | 15 | 91 |
| One sector, direct | 9.7 | 15 | 93 |

I expected a smaller write to be cheaper, and it was not. So the format stays.

## The design

`disk.Scribe` makes only the ordinary write: the page, its sync, and the look at both slots' paths. If anything is amiss before or after, it confirms nothing,
and the same facts go through `Store.Write` under the same number. So repairs, retries and alarms each still have one path.

## What it gains

These are `feeder` medians and p99s in ms, from alternating runs on one seed: 30 feeders on eight cores, with a disk that other work shared. Each run has 54 samples.
The thread and the direct write were not timed apart on real nodes. Both builds still [handed the processor over](served-processor-time.md) before any other sync.

| | Before | After |
|---|---|---|
| Healthy | 135 / 168, 129 / 157, 134 / 207 | 90 / 116, 107 / 141, 96 / 128 |
| Cores that the relays use | 0.55, 0.53, 0.55 | 0.41, 0.41, 0.40 |
| Every leader killed at each order | 180 / 414 | 149 / 208 |
| Cores that the relays use | 1.06 | 0.82 |

That flatters the thread, since the hand-over was itself slow and has been taken out. Without it, which is the comparison to trust:

| | Before | After |
|---|---|---|
| Healthy | 95 / 108, 113 / 129 | 85 / 98, 85 / 103 |
| Cores that the relays use | 0.40, 0.45 | 0.40, 0.39 |
| Every leader killed at each order | 146 / 196 | 140 / 152 |
| Cores that the relays use | 0.86 | 0.74 |

From the profile I had expected to save a third of the relays' time, and it is about a tenth.
A relay has 3.3 MiB, as before. Of 1,639 processes, 7 ended with a fifth thread, against 6.

## At full size

These are p99s in ms of c4caa2b with and without the thread, in turn on the same three seeds: 120 feeders, on 32 cores that ran nothing else but had a noisy host.

| | With it | Without it |
|---|---|---|
| `feeder` | 244, 278, 561 | 547, 307, 412 |
| `feeder-kill` | 1,932, 601, 734 | 1,191, 604, 595 |

No gain shows through that noise. The thread ran Go code with no processor, through two of the runtime's private functions, and gave every store a second path.
That is too much risk for a tenth of a relay's processor time, so it is kept only as [a patch](a-lone-store.patch), with its tests, on the commit that took it out.

## What is left

A move still has two stores, and the second still competes with the next wave's first.
