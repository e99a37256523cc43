# A standby vouched for old disks, and forgot a bypass

Found by a design review and by an independent test, on the real programs.

## How it showed

- A crew held a feeder in fast trip. After a blackout the agents came back on old disks, and the server that had served the relays came back last. The standbys knew of no later epoch, took over, and all three relays reclosed.
- After a lost log, a standby erased its memory of a bypass at the new leader's first call. The feeder was then shown in whole fast trip.

## Cause

`standBy` was a second copy of `take`. It lacked the guard against a log that does not know its mode, and stored an epoch only for a new term. The leader told only the serving node of a hold.

## Fix

Both paths call `Node.witness`, which remembers the bypass and the epoch of any order. The leader calls the spares 250 ms after an order, and until they have its epoch.
A hold counts as stored by the relays only once both nodes of one relay have it. If no spare is in reach, the API stores the epoch, as it does when no relay can.

| Option | Why not |
|---|---|
| Store the relay's group too | The twin moves it, so the memory would invent a person |
| Call the spares at the instant of an order | It would double the datagrams that a fast trip competes with |
| After a blackout, restore no reclosing until both nodes of a relay are heard | A dead field server would then keep every feeder in fast trip, with no way to override that |

## What is left

A second independent test kept the standbys' server down during the hold, and had both the other server and the API come back late. The hold was lost. The model allows only one late machine.
A fix needs the third option above, with an override and a way to show the wait. Storing the epoch at every API would narrow the gap. `TestAStandbyThatMissedAHoldDoesNotVouchForOldDisks` is marked as open.

## Cost

Each order costs a datagram and a write at each spare. The first hold after a spare has died is answered 0.3 s later.

Tests: `TestAStandbyDoesNotVouchForDisksThatLackAnOrder`, `TestAHoldThatNoSpareHasStoredIsLeftToTheAPI` and `TestAStandbyRemembersABypassThroughALostLog`.
