# A frozen or second node moved a relay

Found by a study on the real programs, by a trial of 300 feeders, and by a second reader. Four tests had been marked as open.

## How it showed

- A frozen node woke after another copy had finished an order and its end, and moved the relay on its old grant.
- A machine returned with an old folder after its relays' nodes had been moved. Its agent led, and granted to the old copies. Each copy undid the other's moves.
- If a log was lost while a standby was added or removed, one node moved a relay that the other had confirmed.
- A first node that restarted unheard missed its last stint, and took its twin's move for a person's.

## Cause

Only the moves of a relay with a standby expired. An agent believed its own folder about where each node runs. And a log dropped the last stint before its node had heard of it.

## Fix

- **Every move expires.** A sole node gets 5 s, three round trips and four readings, and never more than 20 s past the leader's last confirmation. The leader works its clock out, so this needs no fresh stamp and no entry, and delays nothing. Its probes need a right too, if it could be given a standby.
- A standby that is added beside a silent node takes over after 20 s. It used to wait for ever.
- A node stores that it has had a twin. If a new log tells it that it is alone, it waits 20 s.
- The last stint stays in the log until its node has answered in it. That made the rule `NO_PLACE_IN_A_STINT` needless in the model.
- **Agents tell each other how often their folders have each node moved,** and help no fellow to lead before it has heard. One with a lower count drops that node, and makes way as if it were cut off.

| Option | Why not |
|---|---|
| No expiry for any move towards fire that keeps the margin | The study's late move is such a one, and it took a feeder out of normal with no order. Only a side step is spared, on a link that is too slow for 20 s |
| Keep the counts of moves in the log | A deployment's folder that is restored, or made again from its keys, has lower counts. Every moved node would then be locked out until the log was lost |
| Have a new copy wait out the old one's rights | Each reboot would pay for it, since an image looks the same. Moving a node takes longer than a right lasts |

An independent test then removed some standbys, let an agent die, and added them again with lower counts. The dead agent's word shut them out for good.
A word now counts only while its agent answers. Test: `TestTheWordOfADeadAgentLocksNoNodeOut`.

The same test woke a node behind a front end after 36 s. It took a grant from its socket for a sign that its leader still waited, and repeated a move.
A grant that may be over 15 s old now counts for no repeat. Test: `TestAGrantThatHasWaitedOutAFreezeHasNoMoveRepeated`.

## What is left

A standby that is removed and added again starts its count anew, so nothing tells it from its old copy.
The old copy still dials its relay. Two processes that are started from one folder look alike, so each gets grants in turn.
These were [fixed later](bug-copies-of-a-node-share-a-relay.md).

## Cost

A move's grant is a few bytes longer. A move that waits at its node for longer than its right is granted again, which costs a round trip.

These are the p99s, in ms, of three short runs each, in turn, on an idle machine of 32 cores. b07c4a18 has other fixes too. The difference is within the runs' spread.

| Line | 08fc99c9 | b07c4a18 |
|---|---|---|
| `feeder` | 56, 50, 48 | 52, 46, 47 |
| `feeder-lte` | 164, 164, 189 | 175, 164, 190 |

Neither line has standbys.

Tests: those in `reload_test.go`, `TestAFrozenCopyOfASoleNodeMovesNothing`, `TestASoleNodeThatIsCutOffStopsProbing`, `TestAnAgentWithAnOldFolderGrantsNothingToANodeThatWasMoved`, `TestANodeThatWasMovedGetsNoGrantFromALeaderWithAnOldFolder` and `TestAnAgentThatHasNotHeardOfAMoveDoesNotLead`.
`TestAnAddedStandbyWaitsForTheFirstNode` and `TestAStandbyThatIsRemovedHandsBack` demanded that an old move is still made, and now demand the opposite or nothing of it. The models are `rights` and `placements`.
