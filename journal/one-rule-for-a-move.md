# A switch moves only on the answer to its own call

Three rounds of patches gave each move its own evidence: the way out asked the relays once, as the request was taken up; a shared line had the roll;
the way home went by the last grant. Now every move calls the roll, and the answer waits for all that the move rests on. `models/opening` and `models/line` have the rule.
The leader's `takenUp` and `clear` are gone.

| Question | Chosen | Lost |
|---|---|---|
| Who must call? | A switch that isolates, or shares its line with switchgear | Every switch: a live island must rejoin with no agent |
| What counts as "since the call"? | An answer to a later grant, and a stamp that a majority confirmed later | The time of arrival, which a paused leader gets wrong |
| What of a leader of 253d071, which answers no call? | A flag in each grant says that calls are answered. Without it the node moves as it did | Waiting, which would stop every switch during an upgrade |

## The bugs that it ends

An independent test of the second fixes to switches found the first four, and `TestSwitchesInAnyOrder` the last.

| How it showed | Cause | Fix | Test, in `protocol/roll_test.go` |
|---|---|---|---|
| A withdrawn tie opened with no leader, at an election, after a restart or under a new log, and left its feeder dead | "Not obstructed" was the last grant's word, and also that of no grant | The call. A zone whose mode is unknown obstructs | `TestAWithdrawnTieDoesNotOpenWhileItsZoneHasNoLeader`, `TestAWithdrawnTieStaysClosedWhateverKeepsItsRelaysFromGoingBack` |
| So did one whose relay had just fallen silent | Idle relays are asked every 3 s | The call asks them | `TestAWithdrawnTieAsksItsRelaysBeforeItOpens` |
| A trip barred nothing while another switch was about to move | It followed an intention, in any zone | It follows only an opening within 3 s of its own, of a section in the same zone | `TestATripDoesNotFollowASwitchThatHasNotMoved`, `TestATripDoesNotFollowASwitchThatOpensLongAfterIt` |
| After a lost log, an island closed under a tie with no device. Seed 109116 shows it too | An empty log read as "at home" | A switch that a new log has not heard bars | `TestANewLogWaitsForThePositionOfATieWithNoSwitchgear` |
| Seed 107095: an operator was told to close, 3 s after a lockout | The node decided, was paused, and then answered a repeat with its old decision | The leave is told only while the answer lasts. Then it needs a new call | `TestALateRepeatOfAnOrderGetsNoLeaveToCloseOntoALockout` |

**Cost.** In the stories, where a hop takes 1 ms, the way home takes 36 ms for 23. A withdrawn tie waits closed for a leader.
After `begin`, a live island or a tie with no mode waits for the other switches' positions, as the rest did already.
A repeated request for a switch with no device needs the agents, if its feeder has other switchgear.

A plan does not say which feeder has the section of a tie that has a mode in neither. There a trip on either may follow its opening.
