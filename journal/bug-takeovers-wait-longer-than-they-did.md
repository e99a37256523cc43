# Two takeovers waited longer than at 08fc99c9

**Found by** comparing the changelog with the last release. [Rights that follow the network](bug-rights-expire-on-the-way.md) had made two waits of 5 s into waits of up to 20 s.

## A zone that is begun with a silent paired node

A new log cannot know how long the lost log's rights were, so it waited for the longest from its first election. But a right counts from a moment at which a majority followed its leader,
and an agent that waits to be begun follows nobody. So each vote now says for how long its agent has been unled, and the first leader counts the 20 s from the latest of those times.

An agent that kept the old log, that has restarted since the beginning, or that has an epoch of the new one, says that it has not been unled at all.
A leader of the new log may have given long rights, if it knew of no standby.

A person takes over 15 s to notice a lost log and give `ctl begin`, and the wait is then 5 s again. It is still 20 s if the first leader is replaced before its first stints, or if an agent with the old log takes part in the election.

| Option | Why not |
|---|---|
| Put the time in the log's first snapshot | An old disk could bring it back after the new log has given rights |
| Ask the node that answers how long its twin's rights were | It is not told of them |

Tests: `TestTheWaitToBeBegunCountsTowardsALostLogsRights`, `TestOneAgentsWaitToBeBegunShortensNothing` and `TestAWaitToBeBegunCountsOnlyForTheFirstEpoch`. The model is `unled`.
The search missed its planted bug in 3,000 seeds, since it never lost a log under long rights. With a plot for that it finds it at seed 1417.

**A lead.** Shrinking that seed took the loss of the log out, and `Unrelieved` still fired. That check allows 8 s, even for a right of 15 s that was given just before a slow spell ended. No drawn seed has shown that.

## An election on slow links

A new leader waits for the length in the log, which was rounded up to 5 s. At 0.45 s a hop, rights lasted 5.7 s and it waited for 10. The length is now rounded to a second, so it waits for 6.
That costs an epoch for each second by which the longest round trip so far raises it. A second election [no longer repeats the wait](bug-elections-start-a-takeovers-wait-again.md).

What is left is 3 s and three round trips, which a right needs to be of any use. It reaches 9 s at 1 s a hop, and beyond that 08fc99c9 moved no such relay at all.

**Not built:** withholding all rights while a zone on slow links is at rest, so that a new leader need not wait. An order's first steps could then not go ahead of its certificate, and a probe or a release would need an epoch first.
That delays every order on those links, to gain time only when a leader and a node are lost together just before one.

Test: `TestANewLeaderOnASlowLinkWaitsNoLongerThanRightsLast`.
