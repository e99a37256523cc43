# Links that slowed down split the vote

**Found by** an independent test, which raised the delay of all links at once.

**How it showed.** Nearly every leader was deposed, and at 2 s each way a zone had none for over 30 s. At 4 s, requests for votes multiplied until memory ran out.

**Causes.** A rise in delay is a gap in the leader's words, like its death. Only a slower failover could tell them apart, so the election stays.
All three agents then campaigned every 60 ms, by the old round trip. Each gave way to a lower one, but forgot that at its next campaign, before the answers to the first had come. So all stood, and the vote was split.
A vote that is over 5 s old is asked for again. Each late answer had all such votes repeated.

**Fix.** A pre-vote counts only if it answers a campaign from after the agent last gave way. A vote that is asked for again is dropped, so it is repeated once.

**Result.** Of 30 rises to between 0.5 and 2.4 s, with three or five agents, 20 end in an election after 6 delays. Before, 18 did.

**Open.** If the old leader has an entry on its way, the agent that the others give way to can follow it once more, and then waits by the new round trip. That took up to 18 delays.

**Tests.** `TestLinksThatSlowDownSplitNoVote` and `TestRequestsForVotesDoNotMultiplyOnVerySlowLinks`. `TestAZoneElectsWithinFourRoundTripsWheneverItsLinksSlowDown` is marked as open.
