# An operator was given a stored leave to close

**Found by** an independent test of the third fixes to switches, the fifth row by reading, and the last two by a test of this fix.

| How it showed | Cause | Test, in `api/leave_test.go` |
|---|---|---|
| With no switchgear about, a repeat was permitted past a person or a hold | A repeat made the leave endless, and so hid the permits too | `TestALeaveThatNobodyHeardLapsesWithNoSwitchgearAbout` |
| `ctl show` said "permitted" or "home" throughout a lockout | Readings were not checked | The same |
| A waiting order that somebody had repeated was told to close onto a lockout | Only the newest request was checked | `TestAnOrderThatHasBeenRepeatedGetsNoLeaveOntoALockout` |
| An order's own retraction was permitted onto an island | The same. An earlier fix had hidden this one | `TestARetractionGetsNoLeaveOntoAnIsland` |
| An order that ran out was permitted on an answer from long before | The API kept its last | `TestAnOrderThatRunsOutGetsNoLeaveFromAnOldAnswer` |
| A leave that the network had held for 4 s was given | The API dated it by its arrival | `TestALeaveThatTheNetworkHoldsUpIsNotGiven` |
| A reading gave the leave that a repeat had just been denied | It still counted as heard | `TestAReadingGivesNoLeaveThatARepeatHasBeenDenied` |

**Fix.** One rule, in `site/leave.go`: any answer on which somebody may close needs the present permits, and a fresh roll. The API drops the leave from an answer that is 1.5 s old, beyond its link's usual time.

| For readings | Verdict |
|---|---|
| Leave them alone | A program that polls after a 504 closes onto the lockout |
| Check each | A tie that has been closed for weeks would read as not permitted at every hold |
| Check them until the API has answered an order with the leave | Chosen, and [later given up](bug-reading-after-a-lost-answer.md). The node cannot tell whether a poller has closed, so a lapsed leave has no position, where "open" could be false |

**Cost.** A repeated request for a restoration that is in force needs the agents. One for any transfer is refused while a person has a relay. One more datagram follows each order.
A link that has just become 1.5 s slower gives no leave until its new round trip is learnt.

## The rule for held-up answers went too far

A later independent test slowed the link between the API and a tie's node, or paused that node for 2 s. A reading of a tie that had long been closed then said that its leave had lapsed.
The node now says whether an order has been answered with the leave, and a reading is doubted only until then.

`TestALeaveThatTheNetworkHoldsUpIsNotGiven` had required that false reading. It now requires the true one, and that an order gets no leave on that link. It fails with either rule taken out.

The same test had a withdrawal refused for 43 s, once the link had gone to a steady 1.5 s each way. That stays. The API cannot tell a slow question from an old answer until it has learnt the link's new delay.
