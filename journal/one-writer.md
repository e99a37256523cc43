# One writer for a process's relays and sites

[One log for a process](one-log.md) has since replaced this writer, and carries agents too.

## Problem

A relay stores where it is going before it moves to another default, and again once it has arrived. An order to Larkspur's
fire-risk feeders therefore starts with about 1,440 stores, each a page and a sync. In a shared process each also took a thread.

## Options

`go test ./internal/hosting/disk -bench ABurst` has 20 writers store 72 blobs of 400 bytes each, on one disk. These are three runs of 20 bursts,
on eight cores of a virtual EPYC with ext4, while other work used the same disk.

| Design | A burst, ms | Rests on |
|---|---|---|
| A sync each, side by side | 49, 59, 130 | `fdatasync` |
| Own files and one flush ([patch](one-writer-own-files.patch), on the commit that added this page) | 42, 47, 126 | `sync_file_range`, and one file's flush covering the others. That is false on a file system that copies on write, and for a reflinked file on XFS |
| One file for all who wait | 4.4, 5.1, 5.4 | `fdatasync` |

I expected the second to do, since it removes nearly every flush. It does not: the kernel already merges flushes that wait together,
and the disk still takes each page by itself. For one process with 240 pages on a quiet disk, a C program gave 36 ms for a sync each in turn, 8 ms for
one call of Linux's asynchronous writes, 4 ms for own files and one flush, and 0.1 to 0.4 ms for one file.

An appended log was the other way to have one file. It needs its own rules for torn ends, reuse and replay. Writing all that waits as one blob, into an ordinary
two-slot store, needs none: torn writes, damage and copies are judged as for every other store. The price is that each flush writes every waiting blob again, about 100 kB if a whole substation's are waiting.

## The design

Each node keeps its own slots, and the writer only holds facts on their way there.

- The first write of a life goes to the node's own slots, with a ticket that names the writer's folder. Later writes go to the writer, under that ticket.
- Within 5 s the node copies its waiting facts to its own slots, and the writer drops them. The two stores of a move then cost its own files one write.
- Any reader follows the ticket. So a node can be commissioned, or run alone, after its process was killed.
- A write to the node's own slots takes a new ticket or none, which voids what waited. A node that is stopped leaves none, so its folder is whole.
- If the writer's folder is missing, damaged or a copy, it starts a new series. A node whose ticket names another series has lost its memory, and assumes the worst, as with damaged slots.
  A node's folder that is itself a copy is taken for a copy, as before.
- If its own slots cannot be written, the node's next write goes there, and so fails and raises its alarm.

## A machine's start

The first full-size run under `serve` had a `feeder` median of 66 ms and a p99 of 1,209, and broke P4 in its first second. Each of 6,100 new nodes made its memory with 17 syncs,
about 180,000 writes in all, and these ran on into the scenario. Each process had up to 415 threads, and its loop queued behind them for its one processor. Three things changed together:

- A new memory's store is renamed while it is open, and not opened twice. That leaves 7 syncs of the 15 that making it took.
- Four nodes of a process work on their own slots at once. One that hangs gives up its turn after a second.
- The test bed starts a scenario once every relay's memory has been made, as it does in a deployment long before the first order. This changes the test bed and not the product: a run no longer times a utility's first boot on one disk.

On a busy machine, the same seed's p99s then went from 346 to 119 for `feeder`, and from 391 to 27 for saving.

## Agents keep their own syncs

An agent's state is kilobytes, changes at every epoch, and cannot be made again. It would never leave the writer, so each flush would
carry every zone's state, and one damaged file would cost all of a machine's zones an agent. A machine's agents are few, and their syncs overlap.
[A log shared between agents](shared-sync.md) gained nothing at Larkspur's rate, and doubled the p99 in a flood.

Tests: `TestAllWhoWaitShareOneFlush`, `TestAFailedFlushFailsEveryWriteInIt`, `TestAWriterKeepsItsSeriesUnlessAWriteMayHaveBeenLost`,
`TestConfirmedFactsAreFoundWhateverHappensToTheirProcess`, `TestAMemoryIsLostWithItsWriterOnlyIfItsNodeWasKilled`,
`TestWaitingFactsFollowAMoveOrACopyOfTheData` and `TestSlotsThatCannotBeWrittenAreNotHiddenByTheWriter`.
