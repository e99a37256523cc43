# Each agent syncs for itself

This is about a log that processes share. The agents of one process now [share one](one-log.md), with no lock between processes.

## Problem

On one machine 360 agents share a disk, and each epoch takes three syncs: about 5,000 a second at 500
changes a second. One sync could serve all who are waiting.

## The candidate

In commit 3661139 the agents under one folder append to a common log of 256 MiB. Whoever finds no sync
under way makes one for all, and the others wait on a futex. Each still writes its own slots, unsynced,
and the file system is flushed before the log starts again. It passed the store's tests and kept every
promise in these runs, but was never put through a loss of power.

Larkspur packed by 250, on a quiet 32-core virtual EPYC with ext4, in runs of 7 s. Each pair is one run's
p99 in ms, switching/all, and both columns have the same seeds.

| Disk | Changes a second | Each for itself | Shared |
|---|---|---|---|
| As it is: 0.1 to 0.2 ms a sync | 500 | 21/33, 23/48 | 21/31, 21/30 |
| The same | 16,000 | 238/245, 247/254 | 492/541, 434/451 |
| Kept busy by `dd bs=1M count=64 conv=fsync`: the worse of two runs | 500 | 38/45 | 41/40 |
| Modelled: each sync takes 5 ms more, side by side | 500 | 33/30, 38/31 | 43/40, 45/39 |
| Modelled: syncs queue, about 1 ms each | 500 | 3,375/3,539, 3,129/3,097; P4 broken | 25/30, 27/26 |

## Why not

On the real disk it gains nothing clear, and loses by half at a high rate. The kernel already merges
flushes that wait together, and lets writes overlap; the log puts all agents behind one lock, and a
writer that just misses a sync waits for two. Which of these costs most was not measured. It would also
let one frozen agent that holds the lock stop every zone on the machine.

It wins, and by a hundred times, where syncs cannot overlap and are fewer than the agents need, as on a
volume with a low cap on operations. There, give the machine fewer agents or a faster disk.
