# A leader made way for a follower with no field

**Found by** an independent test of the log, in 5 runs of 5. The fix for [a useless leader](bug-useless-leader.md) had caused it.

**Showed as** a fallback of every leased relay, after the API alone was cut off from the leader.

**Cause.** The leader resigned because one follower would do better, and the election then went to the next agent along.

**Fix.** The leader names its heir, and resigns once a majority with the heir has confirmed that. For 2 s those agents back only the heir or, if that cannot win, the old leader.
Telling only the heir to campaign at once was rejected: if its log is an entry short, the useless follower wins all the same.

A test of that fix found an heir with no links to the other followers, named again every 23 s. A leader that is elected again now names another, after 3 s.
Another found an heir that had just made way itself, and still held back (`TestAnHeirThatHasJustMadeWayItselfIsElected`).

**Tests.** `TestALeaderMakesWayOnlyForTheFollowerThatDoesBetter`, `TestALeaderNamesAnotherHeirIfOneCannotWin`.
