# A zone without a log waits for an operator

## Problem

With all of a zone's disks lost, the agents started a new log by themselves. A hold for line work vanished, the API
announced it as released, and epochs were used again. The same could happen with most disks lost: the one that is
left may lack the last entries. Agents cannot tell any of this from a first start.

## Options

| Option | Why not |
|---|---|
| Log `begin` as an entry, with an offset to add to epochs and terms | Raft's own numbers start again at 1, so a disk from before the loss is "more up to date" and overwrites the new log |
| Each agent installs a first snapshot at the base that it is sent | Two orders give two bases. The higher wins an election and overwrites what the lower has committed |
| Only agent 0 may found the log | Settles repeats. But it founds on answers that may be old, and the others may have recovered and committed meanwhile |
| **The base is a term, which every agent promises to one founder** | Chosen |

## Why it holds

The founder is the leader of term B, elected by all, and its one entry is a snapshot at index B. An agent promises B only
from a lower term, so no candidate has stood in B and no other founder has it. After its promise it acknowledges nothing
below B, and its answer shows its log, so the snapshot has every status and hold that any log still had. From there Raft's
argument applies: that entry beats any older log, and cannot replace what a later term commits.

| Case | What happens |
|---|---|
| Repeated, on a running zone | No agent says that it waits, so no base is sent |
| Late | It names the founder's boot, and a boot recovers once. At worst a promise causes one election |
| Two at once | The higher base takes the promises. A lower one that has already been founded is an older log |
| Racing a recovery | If the answers show a majority with logs, the founder adopts like any other |
| The founder dies | The operator tries again, after 2 s and ten round trips, with a new base. A bare first snapshot does not count as having run |
| A minority has old disks | Their statuses and holds carry over. Passes do not, since a revocation may be lost. If one comes back later, its terms are lower |
| Every disk is rolled back | See [old disks](old-disks.md) |

A boot that has promised may adopt the founder's log though only one agent has it: it has lost nothing of that log.

The base is the time of day in microseconds. Milliseconds would be shorter to read, but a zone can certify faster than that.
The cost is 16 digits in every answer, and up to 7 more bytes for each term or epoch in a datagram.

## Checked

`TestBeginningsMayRace` plays the real agents with operators whose clocks differ by days, late and lost messages, restarts and
old disks. 5,000 seeds pass. With one rule taken out, of 500 seeds:

| Taken out | Seeds that fail |
|---|---|
| Waiting when only a minority has logs | 296 |
| Adopting the log that was promised | 14, which never begin |
| Waiting for every promise | 1 |
| Checking that nobody has left term B | 0. Raft makes that case safe anyway; the check spares a log that would lose |

This is a random search, and not an exhaustive model.
