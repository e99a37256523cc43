# A follower was dated by when its zone heard of it

**Found by** an independent test of the third fixes to switches.

**How it showed,** both ways round.

- An island's boundary tripped while its reports were being lost. A restoration that had waited for that very report opened 10 s later, and its withdrawal closed past the trip.
- A boundary showed a section's opening half a second after it, during an election or a cut. It then barred the tie's withdrawal for good.

**Cause.** The 3 s lay between the times at which one leader heard each switch leave home. And a node gave up being a follower on any grant with no lead, even one from before its report.

**Fix.** Each report has the node's own date, which the leader bounds on its clock (`agent/follow.go`). A node gives up only on a grant that has saved its opening.
A leader keeps the lead while it has not heard one of the two, since no move can be made then. The roll that precedes the next move ends that doubt, and waits until the follower has answered.

**Tests.** `TestATripThatIsHeardLateDoesNotFollowASwitchThatWaitedForIt` and `TestASwitchFollowsAnotherThoughItsZoneHearsOfThatLate`.

**Cost.** One field in a switch's report. A follower whose node restarts before any leader has its date counts as a trip, and must be withdrawn.
