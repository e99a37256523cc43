# A second reading of the work on servers, standbys and quiet relays

A reader who wrote none of it read each change to an existing test, planted bug, checker, draw, benchmark line, promise and limit from a74d78d6 to 7c4fa5c9. The reader's own changes, in the first table, have had no second reading.

## What was looser than its reason

| Where | Fault | Now |
|---|---|---|
| `Replica.LastLed` | It hid a real gap. For 3 s each leader sent its first epoch and died, so none took an order, and a timed end then waited for no API. Only the relays' warnings stood behind that | [Mended](bug-two-elections-put-an-end-off.md). `TestARunOfLeadersThatCertifyNothingIsATimeWithoutOne` failed before |
| The same | No test missed the rule that the log must have the brief leader's epoch | `TestALeaderWhoseEpochsAreLostHidesNoTimeWithoutOne`. Both rules are planted |
| P4 after a second withdrawal | Any hold would do, even a site's, which stops no switch | Only a hold on the feeder or a relay |
| `transfer_declined` | Its text had no cause for a withdrawal, or for an abnormal feeder | It has both |
| `Misplaced` beside a hand-operated tie | The excuse is narrow and has a test, and no node can see that tie. But no limit said so | [Limits](../docs/limits.md#where-it-waits) does |

My first test of the brief leader passed without the rule. A leader sends its first epoch with its first word, so the test has to lose that datagram and let the heartbeats through.

## What is as strict as before, or stricter

| Change | Why |
|---|---|
| P1 lets a side step stand beside a lease | The planner makes a side step's group its default but for reclosing, and checks one that it is given. So the plan's table for the default proves it. The checker used to look such a pair up in no table, and now does. Any other move beside a lease is still unproven |
| A bypass at rest | A mode spares a relay only if its end and normal's defaults are both proven without it. An unspared relay is still refused, in both tests, and that is planted. Leases are not proven without it, and end only once it is declared, as with any bypass in the field |
| `Stale` | Every grant to a relay that is not quiet wants a reading, so that is judged as before. A claimed age moves the time later, which asks more |
| The simulator records a right just before a write | The right is the node's own word, but `Two rights` holds it against the log, and a write by the wrong node fails by itself |
| Time with no stint, or with the twin on the line | Each is bounded by a check of its own, `Unrelieved` at 8 s and `Engaged` at 7.2 s. The operator's wait for a takeover falls under the first |
| Three withdrawals expect `transfer_declined` | Each is still refused, and moves nothing. Without a restart, `superseded` is still required |
| DNP3 flags | Flags are asked for more often. The two tests of a slow relay's readings now start after 5 minutes, which is a stated cost |
| Switchgear with neither key | It is now refused, and the changelog has the step. This takes a working setup from those whose concentrator scans every 2 s, to remove a wrong answer |
| Planted bugs that also remove new guards | Each guard would mask the old bug, and has a planted case or rule of its own. `bypass-any-relay` and `OVERRIDE_KNOWS_ITS_HOLDS` make the same fault in moved code |
| Tags count as holds | Only for keeping a mode. `Untagged` holds the log to the true tag |
| The audit takes `partial` for an abnormal feeder | Only if it was declared so, and a forged diary shows that |
| `Reclosing`, and a person who chose what was granted | Three allowances are gone |
| Lateness | Four tests moved to `beat` with their figures, and the two others have successors. The tests of elections changed only in their comments |
| The model `slow` | Its bound on waiting is doubled for the rests, and it has twice the losses and one more assertion |
| The model `armed` | Its usual bounds are smaller, and the larger held once by hand. `CUE_NAMES_TERM` matters only at six grants, so the usual run of two leaders does not show that rule to be enough |
| Tests of a server's several processes | Their assertions went with those processes. Those on each server's share of leaders stand |
| An API asks idle zones less often | With over 200 zones, events and SCADA's points can come 0.6 s later than before. P7 stands, since a request has its zones asked afresh, and a view goes stale no later |
| `bench/` | No delay or share of an old line changed. The rival keeps its process for each substation, while ours now has one for each server |
| Promises | None is weaker for a setup of 4cca65ba's that still runs. The longer waits come only with new keys |

## What is left loose

- Every seed with standbys heals 8 s longer, though only a lost log needs that. Without it, 300 such seeds from 662000000 all held. No promised time rests on it.
- The old case of `renew-without-a-majority` no longer shows that bug in 60 seeds, and its new case breaks P3. The search still finds the late fallback, at seed 252.

## Names

Eleven tests' names are gone, and none by accident. Eight were renamed or replaced. Two were known bugs, whose scenarios `TestRegressions` now plays.
The last tested how a server's agents were split among processes, which is no longer done.
