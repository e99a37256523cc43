# The checker timed relays that a hold had told to stay

**Found by** the search, with the seeds 998300955 and 730010290. Both broke P4's 500 ms, and the first was listed as an island that returns late.

**How it showed.** In the first, a withdrawn tie stood open behind an island, and a hold then stopped its withdrawal. The island was withdrawn 2.5 s later, and waited for that tie.
In the second, a hold stopped the island's own withdrawal, and a fast trip was ordered while it was still formed. Each time the relays moved within 60 ms of the operator's second withdrawal, which the test bed gives 3 s after a hold.

**Cause.** The nodes were right. A hold stops a withdrawal until it is given again, and an open tie blocks an island. The checker's oracle takes a withdrawal for final, and it knew of the block only for a tie that was still asked for.
We had guessed at the second that a controller gets to set its request, since the wait was near that. Printing each change of the switch's course showed otherwise.

**Fix.** In a zone that has had a hold meanwhile, a move between modes is timed from the second withdrawal. It is still judged, so a slow return after that breaks P4.
To excuse such moves altogether would have been simpler, and would have hidden that.

**Tests.** `TestRegressions` has both scenarios.
