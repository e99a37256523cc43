# One log for a process

## Problem

Each write of an agent's state started a goroutine, blocked a thread and synced a file of its own. An order for many feeders, or a site that
reaches four zones, makes many such writes in one turn of one process's loop. The field's nodes had [a writer](one-writer.md) already, but
each of its flushes wrote every waiting blob again. That cannot carry agents, whose states never stop changing.

## The design

`disk.Writer` is one two-slot store for the process. A slot has every node's last state. Each flush adds what is ready to that slot's tail, with one write and one sync.
When the tail is full, the other slot takes over. One goroutine writes, and the loop only queues.

The ticket that leads from a node's folder to the writer has moved from the memory's JSON into the slot (`disk/ticket.go`). So agents, memories and backups follow it with the same code.
What is left of the earlier writer only reads, for a process that was killed before its upgrade.

| Case | What happens |
|---|---|
| A torn flush | Its sectors are sound and make no frame, so it was never confirmed. It has blocks of its own |
| Rot, a cut, a gap, a missing file | Each state in it is doubted, and stays so through later starts. A node that was stopped cleanly has no ticket, and loses nothing |
| A copy or an old one | Its seal is broken, or its serial is lower than that in the node's slots |
| It is full or fails | The writes in that flush fail. Nodes then write their own slots, until a try every 5 s works |
| It hangs | One goroutine waits, and one write of each node. The loop goes on |
| A state of over 32 KiB | It goes to its own slots, so that it delays no other zone |
| A node moves to another process | It reads the old writer's files, and takes a new ticket at its first write |
| An agent's slots are removed while it runs | Each write still checks them before it is confirmed. I missed this at first: the hold was in the log, and nothing led to it |

The simulator runs the same `disk.Batcher`, which decides what shares a flush and what a failed one does. It does not run the log's files or its tickets: each node's state stays in its own slots there.
So a loss of power can tear each write of a flush in another way, which is harsher than the real log. The files are tested by themselves, below.

## Options

| Option | Why not |
|---|---|
| The earlier writer, with agents in it | A flush would write all states: about 80 kB for 60 zones, in place of 4. Not built |
| A ring, whose room is reused once the owners have copied their states home | One node's bad folder would fill the ring for all. And a backup that copies the node's folder first and the ring later could find a confirmed hold in neither. Not built |
| Flushes in turn to two files, as slots are written | It keeps the seal simple, but the files of a running machine are copied at different times, and then have gaps. Not built |
| Linux's asynchronous writes, from the loop | Submitting waits when the file's time must go to a choked journal, which would hold up leases. That is from reading, and was not tried |
| Several flushes at once | A later one could reach the disk before an earlier one, so a gap would no longer show damage. Not built |

A seal and a tail conflict. A torn flush moves the file's time and leaves no seal, so a power cut could make the log look like a copy, on all of a zone's machines at once.
So a tail grows only within half a second of its last seal, which covers a whole second. After a longer pause the next flush starts the other slot.

## Measured

`bench -short -serve -rivals 0 -seed 7701` ran in turn with the commit before, on 32 virtual EPYC cores that ran nothing else. Each process had about six agents.
Each figure is one run's p99 in ms. This change was measured by itself, before each write had its check of the agent's slots.

| Line | Before | One log |
|---|---|---|
| `mass-trip`, relays that switch | 123, 109, 114 | 77, 79, 76 |
| `mass-trip`, all relays | 161, 153, 135 | 104, 103, 101 |
| Nodes' cores in it | 7.6, 7.2, 7.0 | 7.1, 6.8, 6.8 |
| `flood-2000`, relays that switch | 148, 100, 109 | 43, 48, 47 |
| `flood-2000`, saving | 132, 110, 102 | 58, 64, 57 |
| Nodes' cores in it | 21, 22, 22 | 21, 21, 21 |

I expected a third of the agents' time, as a prototype with no goroutine had gained. The gain is in waiting, and hardly in cores.
The whole command took 4% longer, probably since a node's first write now syncs twice.

## What is left

- No other line was timed, nor was the rival, nor a process with 60 agents. `feeder` matters most: its orders can follow a pause, so their first flush writes a whole slot.
- A flush still wakes a goroutine and the runtime's monitor. `io_uring` would avoid both and never blocks the loop, but some kernels and containers refuse it, so the goroutine would have to stay beside it.
- A write that just misses a flush waits for two. [That cost a third](shared-sync.md) in a model with syncs of 5 ms, and was not measured again.
- A process with one node still writes its own slots, on a goroutine for each write.
- The test bed's `stale_disk` puts back only an agent's own slots. If its whole process was killed, they still lead to the newest state. It is doubted either way.

Eight faults were put into the code by hand, such as a tail with no sync, a ticket forgotten too soon and a doubt that a restart ends. The tests caught each.

Tests: `TestALossOfPowerKeepsEveryConfirmedWrite`, `TestAStoreKnowsWhenItsWriterHasLostAWrite`, `TestAllWhoWaitShareOneFlush`, `TestAFailedFlushFailsEveryWriteInIt`,
`TestATailGrowsOnlyUnderItsLastSealAndWithinItsFile`, `TestNoWriteOfAnAgentIsConfirmedWhileItsSlotsAreGone`, `TestACopyOfARunningProcessHasAllThatWasConfirmedBeforeItBegan`,
`TestABackupFollowsAgentsStatesIntoTheirWriters`, `TestHoldsOutlastAKillOfEveryProcessAndTheLossOfOneWriter` and `TestFactsThatWaitInAnEarlierReleasesWriterAreFound`.
