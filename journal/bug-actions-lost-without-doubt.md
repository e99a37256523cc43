# The list of actions lacked confirmed deeds, with no doubt

**Found by** two independent tests. A leader with a full disk lost 26 of 90 deeds, and a lost log took a supervisor's override. `doubts` was empty both times.
Two orders of one second were also listed the wrong way round, and an order was listed twice after a lost log.

**Cause.** The list counted on each new leader repeating the last 32 deeds. Ties within a second were broken by text. A note that only names the author of a lost order passed for a deed.

**Fix.** The log numbers its deeds, and each epoch's line now says which numbers its orders and acts account for. A leader's record is so a run of numbers, and the list has a doubt unless the runs join.
The last must reach the count that the zone has when the question is put. Runs of different logs never join. An earlier release's have no numbers, so they join only where their times meet.
Within a second, actions follow their numbers in each feeder's log. A cancelling `despite_holds` is therefore listed before its override, which a test had the other way round.

**What lost.** A doubt for every time with no leader needed no new key, but every election would have raised one.

**Cost.** An epoch's line is about 60 bytes longer. A list over an earlier release's record has a doubt at each election.

Tests: `TestActionsHaveADoubtJustWhenSomeAreLost`, `TestActionsAroundALostLogHaveADoubtAndNoDouble` and `TestActionsOfOneSecondAreInTheSequenceOfTheirLog`.
