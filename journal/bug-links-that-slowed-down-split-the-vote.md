# Links that slowed down split the vote

**Found by** an independent test, which raised the delay of all links at once.

**How it showed.** Nearly every leader was deposed, and at 2 s each way a zone had none for over 30 s. At 4 s, requests for votes multiplied until memory ran out.

**Causes.** A rise in delay is a gap in the leader's words, like its death. Only a slower failover could tell them apart, so the election stays.
All three agents then campaigned every 60 ms, by the old round trip. Each gave way to a lower one, but forgot that at its next campaign, before the answers to the first had come. So all stood, and the vote was split.
Or a late word of the old leader ended the campaign of the very agent that the others gave way to, and all then waited by the new round trip.
A vote that is over 5 s old is asked for again. Each late answer had all such votes repeated.

**Fix.** A pre-vote counts only if it answers a campaign from after the agent last gave way. One that finds its campaign ended, with no leader since, starts it again.
A vote that is asked for again is dropped, so it is repeated once.

**Result.** Of 250 rises to between 0.5 and 2.4 s, with three or five agents, each had a new certificate within 8 delays. An election takes 6. Before, 12 of 30 took from 12 to 18.

**Tests.** `TestLinksThatSlowDownSplitNoVote`, `TestACampaignThatALateWordOfTheLeaderHasEndedIsResumed` and `TestRequestsForVotesDoNotMultiplyOnVerySlowLinks`.
No model has these rules, since they only say when to ask for votes.
