# At 2 s of delay, no relay with a standby ever moved

Found by reading the manual's limits against the brief, and then run: no relay moved in 120 s.

## Cause

A right lasted 5 s from a clock stamp. The stamp had to reach the leader, be confirmed and come back, which takes four hops.

## Fix

A right lasts 3 s and three round trips, from 5 s to 20 s. The log has the zone's longest, rounded up to a multiple of 5 s, before any is given, and a new leader waits that out.
It falls again only once the long rights have no more than the new length left, and the trip has halved.

On links of 250 ms or more a move waits for no stamp. The leader works out the least that the node's clock can read, from the least delayed stamp that it has, and counts the right from its own last confirmation.

At first each repeat of the grant renewed the right, and its length was rounded up too. An independent test then found that a takeover at 0.45 s a hop took 21 to 25 s, where it had taken 13 to 17.
A right now counts from the first grant that the node has left unanswered. Test: `TestANodeThatDiesOnASlowLinkGetsOnlyOneRight`.

| Option | Why not |
|---|---|
| Ask for stamps as the order arrives | Asking and confirming take two round trips, and the order's own epoch takes one. Reclosing would stop after 12 s at 2 s a hop, and 8.2 s are promised |
| Work the clock out on fast links too | A node that has just died would be given a right, and its takeover would take up to 8.4 s. Asking costs little there |
| Always 20 s | Every takeover would take that long |

## Cost

On slow links a takeover waits for up to 20 s. A new log cannot know the length, so it waits 20 s unless both nodes of a relay have answered it. It used to wait 5 s.

Tests: `TestAFeederWithStandbysStopsReclosingInFourHops`, `TestAStandbyTakesOverWhileEveryMessageTakesTwoSeconds`, `TestANewLeaderWaitsOutALongRight`, `TestRightsShortenAgainWithTheNetwork` and `TestANewLogWaitsOutTheLongestRightOfASilentNode`. The model is `rights`.
