# Short steps, and the rest of an idle zone's cost

## Problem

Target B took 6.5 cores with nothing to do on 32 quiet cores, and 8.45 on 20. The goal is 4.5.
A profile of 540 feeders at 81497b17 was like that of 08fc99c9, so the bug fixes since had added nothing that shows. Shares are of the agents' time.

| Share, % | Idle | In an order |
|---|---|---|
| Leaders' whole steps, with the replica's and the canvass's parts | 28 | 26 |
| The record: copier, folders and writer | 16 | 15 |
| Go's scheduler | 10 | 5 |
| Taking in datagrams | 11 | 20 |
| Views | 8 | 7 |
| Sending | 7 | 7 |
| Reviewing pledges for the beat | 3 | 3 |

A leader took 12 whole steps a second. Nine of them followed only a read, the beat that confirms it, a clock or a note about the record.

## What each change gains

The slice is 540 feeders on four cores of a machine whose load was 100 to 300, so like runs differ by a quarter. Each change was therefore turned on and off within one run, in turn, with seed 11.
Every answer in those runs was checked, and was right.

| Change | Counts | Measured by itself |
|---|---|---|
| **A step that follows only errands is short** | Whole steps: 6,700 a second became 1,700 | Idle agents: -14%, 0%, -16% and -27%. In the second round a burst of Raft's messages fell into the count |
| **An API's slot has the zones that share a server's loop** | Wake-ups: -15%, -12% and -28% | Idle agents: -11%, -15%, -6% and -15%. Idle APIs: -18%, -2%, -18% and -14% |
| Both | | Idle agents: -24%, -15%, -21% and -38% |
| **In a rush, a leader lets its record gather for 5 s** | Notes in an order's first 12 s: +4%, -12% and -18% | 99% were shown in 15.6, 15.7 and 18.2 s, against 19.7, 18.7 and 19.1 |
| **A quarter of the zones get an order at once**, in place of a fifteenth at full size | | 90% had a first move in 4.5, 4.1 and 5.5 s, against 5.1, 6.1 and 5.6. 99% were shown no sooner: 12.2, 14.8 and 16.6, against 13.7, 14.9 and 14.0 |
| The requests that an API starts together share a step | Two steps for each zone's order became a few for all | Not measured alone. Those steps were 16% of an API's time in an order |

The slice has four loops to a server, so a slot reaches one of the four. At full size it reaches two of 20 or 32, where it used to reach all.
The record's text is the same however it is copied. So a rush saves few notes, and mostly moves them to after the moves.

At full size on 20 quiet cores, one run each, all these changes but the larger turns took idle cores from 8.06 to 7.13, of which the agents' from 6.2 to 5.2. The goal is 4.5.
99% of feeders were shown in fast trip in 16.9 s in place of 20.0, against a goal of 10, and the agents took 185 core-seconds in place of 248. With a centre lost there was no gain.
The record still had 17% of the agents' time in that order. It lasts twice as long as a copy may wait, so most of its lines are still copied before it ends.

## Why a short step is safe

A wrong short step could show an old state as current. So the default is a whole step, at each of three places:

- A datagram is an errand only if its kind is listed, and it is not from a new boot, or from a follower that the leader misses.
- The beat says why it has woken a node, and only a confirmation is an errand. A watch that waits for its turn to ring already counts as news.
- Whatever else a host gives a node, or wakes it for, is news. The prototype missed those, if they came with an errand.

A short step still checks whether the leader is fit, and steps the replica. A confirmation can show that the log is old, and no read may then be answered.

A quarter of the search's seeds now have reads and clocks. In those, one short step in four is followed at once by a whole one, which must show the same unless it sends something.
With errands in every seed, that and a count of what such whole steps send found these:

| What showed | The rule that followed |
|---|---|
| 600 renewals of leases, and 4 moves of lost relays, went at once in the whole step, with a stamp that a confirmation had just made usable | No short steps while a zone leases |
| In 5 seeds of 2,000, a second whole step at the same instant armed a step, raised a permit or took up a switch | A zone that is not at rest gets a second look before its steps are short |
| In 1, the whole step resigned | No short steps unless the beat vouches for a majority |

A system test found one more, which the search could not, since no view shows it. A leader logs that its APIs have gone after 1.5 s, and had no timer for that. It relied on being stepped for a clock.
It now has one, and a read that shows an API to be back is news. I then read every other comparison with the time that has no timer, and found none that a promise rests on.

**Cost.** Work with no timer of its own waits for the sweep of each second, as it always did in a zone that no API reads. The one that showed is a canvass for lasting trouble, which can begin up to 0.5 s later.

I had expected the prototype's flag for "the leader waits for a confirmation" to be needed at each caller. The replica already knows, so a new caller is safe by default.

## The two waits of a copy

A copy could be put off for 5 s by the leader's busy machine, and then for 5 s by the follower's. That was over the promised 8 s, though it was not seen.
A leader that is late now says so, and the follower then does not wait.

**That was not enough.** Under nonstop orders an independent test saw copies take up to 8.7 s, and 9.3 s with loss, as they had before. A follower that was told in time could still wait 6 s, after the write's 1 s and the leader's usual 2 s.
So could a leader whose first word was lost, or had crossed the end of a round. Each end now waits 3 s at most, counted from when the record grew or the follower was told. The rush's gain above was measured with 5 s, and is probably smaller now.
That test then gave 5.0 and 5.9 s. With 5% loss it gave 11.2 s, which was not traced, and is a known issue. Repeating a late word sooner than every 2 s is the thing to try.

## What lost, or was not built

| Try | Result |
|---|---|
| An order for all zones at once | 90% had a first move in 4.7, 3.7 and 4.6 s, which is a little sooner again. But the slowest order took 10.3 s to its last first move, and an order that waits 0.5 s is repeated to all three agents |
| Counting a rush as strain, in one line | Not built. A chore gives way to strain for 5 s and then not at all, at both ends |
| Looking at folders, or comparing clocks, less often | Not built: both are documented as every 2 s |

## What stands in the way

After these changes no part of an idle agent's time is over a sixth: the record 19%, whole steps 14%, the scheduler 13%, taking in datagrams 13%, views 10%, sending 7% and pledges 5%.
A zone still has this in each second: 3 views, 3 clocks, 1.5 notes, 1.4 of Raft's messages, 1.3 polls of relays and 0.5 of sites, and 1.5 looks at a folder. Each finds the zone's state cold.
Only doing those once for a server, and not for each zone, would halve that. Views for a whole process touch P7, and need a model.

An order at full size took about 250 core-seconds on 32 quiet cores, of which the emulators and the example's carrier have a quarter. Twenty cores have 200 in 10 s, so that goal needs the idle cost nearly gone as well.

Tests: `TestReadingAZoneAtRestCostsItNoWholeStep`, the four beside it that hold the rules of the model `lull`, `TestEachSlotHasItsShareOfTheZonesAndWakesFewOfAServersLoops`,
`TestInARushARecordIsCopiedInFewerRoundsAndStillInTime`, `TestACopyThatItsLeaderHasPutOffWaitsForNoBusyFollower` and `TestALargerUtilityGetsItsOrderInNoMoreTurns`.
