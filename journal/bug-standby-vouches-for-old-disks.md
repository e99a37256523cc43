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

## A standby that had missed the hold

A second independent test kept the standbys' server down during the hold, and had both the other server and the API come back late. The hold was lost. The model allows only one late machine.

The third option is now built, as a hold. The first leader after a start from the disks places `unconfirmed-log` in its first epoch, unless it has heard both nodes of every relay, or one of each and every API.
Any later leader lifts it on the same evidence. As a hold, it is already shown everywhere, bars switches as the lost one would, delays no move towards fire, and can be released or overridden by a supervisor.

| Option | Why not |
|---|---|
| A state of its own in the log and the views | It would repeat all that a hold does |
| Place it only once reclosing is to be restored | The old disks may lack the fast trip too, and a switch may close. Each later leader asks every witness afresh, so the loss of a centre months later would place it |
| Store the epoch at every API | It only narrows the gap, and a hold would wait for a dead API |

The same look found that an agent which kept running while the two others restarted went by what the witnesses had said at its own start. It now asks them again.

A hold that no relay's node could store rests on its API alone, as it does without standbys. It was answered with every relay unconfirmed, and its loss shows when that API returns.
That is open, with the marked `TestAHoldThatOnlyALateAPIHasStoredKeepsReclosingOff`. The same hold could wait for every API and every relay's node, in every zone. But one dead modem or API would then bar transfers after any blackout.
To wait only before restoring reclosing would weaken the promise that an order ends with no API running. The next thing to try is to store such an epoch at every API in reach, and at a site's node.

After a blackout that leaves both a relay's node and an API down, the feeder restores no reclosing and takes no transfer until one returns, or a supervisor releases it.
The model is `unconfirmed`. The tests are `TestAStandbyThatMissedAHoldDoesNotVouchForOldDisks` and those of `unconfirmed_test.go`.

## What the checker judges

A second reader found it weaker than the rule: it accepted any end of the hold, and never required one. It now requires the hold after all agents have been down at once, if a paired node has been out of reach ever since.
And the hold may not end while one has been out of reach since it was placed. The test is `TestAZoneIsHeldUntilBothNodesCanHaveConfirmedItsDisks`.

600 fresh seeds with standbys and a failure of every agent passed. They placed the hold 152 times, and had 130 starts without it and 26 ends judged.
With the hold left out, or lifted at once, one of the first 60 of those seeds failed.

It still does not judge these:

- The end by one node of each relay and every API, or by a supervisor. Only a simulation has standbys, and it has no API as a witness, and no supervisor. `TestEveryAPIConfirmsALogInPlaceOfTheMissingNodes` and the model hold the first.
- Whether a node that was in reach, however briefly, really answered. The history has no record of answers. Nor is a hold found needless because all had answered.
- Whether the hold is placed when one agent kept running, or when they restarted in turn.
- A missing or early-ended hold in a new log's first epoch, or where an agent may not know of standbys.

## Cost

Each order costs a datagram and a write at each spare. The first hold after a spare has died is answered 0.3 s later.

Tests: `TestAStandbyDoesNotVouchForDisksThatLackAnOrder`, `TestAHoldThatNoSpareHasStoredIsLeftToTheAPI` and `TestAStandbyRemembersABypassThroughALostLog`.
