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
the p99. It was removed. Missed deadlines are counted and printed, and excuse nothing.

## Across machines

| Option | Why, or why not |
|---|---|
| One launcher sends orders to all | Its work grows with the utility, and machines would take orders from the network |
| **Each plays the whole timeline of its substations, and acts on its own nodes** | Only who leads has to be shared. If that news is lost, a failure aimed at a leader may hit another agent, or none. |

A substation's relays, sites and grid stay on one machine. Then a change, the switches that follow
and every trip are timed by one clock, and the measured clock error touches only what agents record.
A share that starts again reads its own raw history to learn what died with it, which needs no
heartbeat; its nodes count as down from its last record, slightly before the truth.
