# A failed read was stored as damage

**Found by** two independent tests, which restarted servers under a low limit on open files.

**How it showed.** With 400 zones and 1,024 files, agents called their own state corrupt or a stranger's, and overwrote it. All servers start their agents in the same sequence,
so the same zones were hit on each. Twelve of 80 confirmed holds were lost, and no disk had failed.

**Cause.** Five readers each decided for themselves what an error means, and each took it for damage: those of slots, of the list of members, of a relay's memory, of the API's files and of the list of plans.
The verdict was then stored, as soon as one descriptor was free. `openSlot` also filled a file with zeros that it believed to be empty.

**Fix.** `files/stored.go` is the one reader. It gives the bytes, or that the file is missing, or damage, or `ErrUnread`. Nothing is concluded from the last.

| Who | While a file is unread |
|---|---|
| An agent | Its start fails, changes nothing and is tried again |
| A relay's or a site's node, an API | It runs as with a failing disk, and overwrites nothing. It restarts once it can read. It has no pass meanwhile, and so revokes none |
| The shared log | Nodes flush for themselves, and it is tried each second |

A bad sector gives an error for ever, and an agent must not wait for ever. So a file that gives `EIO`, or a file system's own error, at each attempt for 10 s is unreadable.
It is renamed and never overwritten, and only once the disk has taken the note that the state is old. A disk that is away as a whole therefore leads to no verdict.

`serve` also compares its limit with its nodes before it starts any, `deploy` prints the need, and the units set `LimitNOFILE`.

**Options that lost.**

- Taking the stored facts into a running node once they can be read. Each machine turns its memory into state as it starts, so that would be a second start for each. A restart is known to be safe.
- Failing the start of a relay's node too. One bad disk would then block a fast trip.
- Calling `EIO` damage at once, as before. A storage network that is away for seconds would hit every server together.

**Cost.** An agent with a bad sector recovers 10 s later. A node that ran without its memory restarts once, and waits out its write bound.
A machine whose limit was just enough is now refused, since the need includes up to 384 files for work in passing.

**Tests.** `files/faulttest` runs the real code in a child, and uses seccomp to fail it or kill it at each of its system calls in turn. strace counts calls for each thread, which does not suit Go.
Its stories are the `TestNoFailedCallOrKill…` of `disk`, `memory` and `control/folder`. It loses no power: `TestALossOfPowerKeepsEveryConfirmedWrite` does that.
Also `TestAnAgentWaitsForAFileThatItCannotReadAndChangesNothing`, `TestARelaysNodeRunsWithoutAFileThatItCannotReadAndRestartsOnceItCan` and `TestASlotThatTheDiskLastinglyFailsToReadIsKeptAndCountsAsLost`.
The last replaces a test of a helper that is gone, and has a real `EIO`.

## What a second test found

| It showed as | Cause and fix | Test |
|---|---|---|
| A data disk was mounted after `serve` had started, and the writer put its empty list over the real log | It opened the folder anew, and did not look. It now takes up what is there. A node that has started empty restarts on a state that appears, unless it is an agent that has recovered since | `TestADiskThatIsMountedLateLosesNothing`, `TestAnAgentThatHasRecoveredKeepsItsStateOverOneThatAppears` |
| 600 agents that waited for their files kept the relays' nodes from starting for 15 s | All started in one line, with the agents first. There are now two | `TestStartsThatHangAreFewAndKeepNoRelayFromItsNode` |
| A relay's node that restarted while its whole disk was away revoked its pass | After 10 s the file counted as lost, with no write to show that the disk worked. It now stays unread until it has been renamed | `TestAMemoryThatTheDiskFailsToReadIsLostOnlyOnceItHasBeenSetAside` |
| After a late mount, agents restarted and called their states lost | They asked the running writer, which had yet to see the disk. A ticket that it lacks is now looked for in the files | `TestADiskThatIsMountedLateLosesNothing`, which had flushed first |
