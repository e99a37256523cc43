# Failures beside people, in the sweep from seed 990000000

**Found by** the search at 4279bee. None was repeated on real processes. They came too late for a new rule, so no fix was tried for those below.

| Seed | How it shows | What is known | Test |
|---|---|---|---|
| 990016357 | `Stale`: a leader is told of a group that a person has left | Selections show early. Three more seeds have that too | `TestAnAnswerShowsAPersonThoughReportsAreLostAndSelectionsShowEarly` |
| 990034025 | `Undone`: a fast trip moves a relay off a person's group | A node with a new folder finds a person's group. People leave it and choose it again, and it seems to pass for the zone's. eb9f02d fails too | `TestAPersonsReturnToTheGroupThatANewNodeFoundIsNotUndone` |
| 990015308 | `Misplaced`: a relay takes its side step beside a person's leased group | The design allows that, and no curve changes. The checker counts a side step as a move beside a lease, so it is probably wrong. 990093054 and 990105754 look alike | `TestASideStepBesideAPersonsLeaseIsInItsTurn` |
| 990053669 | P1 for 10 ms: released relays enter fast trip out of order | Not traced. People have had every relay twice, one is bypassed, and the leader's disk is full | `TestRelaysThatAreAllReleasedBesideABypassKeepTheirOrder` |
| 990104854 | `Reclosing`: a released relay takes no side step | Not traced. Other relays have been silent since before an election. 990096284 has the same message, with no election | `TestAReleasedRelayStopsReclosingBesideSilentOnes` |
