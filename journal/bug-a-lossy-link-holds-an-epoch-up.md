# A leader's lossy link held an epoch up for over a second

**Found by** `TestALeadersBadLinkMakesMovesAtMostASecondLate`, once a changed datagram had dealt its seeds anew. The tail was as old as the test.

## Cause

Raft sends a lost entry again only after the follower has answered a heartbeat. So one repair takes four datagrams in a row, which works once in 16 tries if half are lost each way.
That held up epochs, and also the hand-over that should have ended the trouble, since an heir must have the whole log. One epoch took 1.4 s, and hand-overs ran to their limit of 270 ms and beyond.

## Fix

The leader keeps its last message with entries for each follower. It sends that again with each repair, if the link is lossy, and at each try of a hand-over. Raft sees only a duplicate.

How late moves were, in ms, over 300 seeds with half lost each way:

| | Before: 90%, worst | Only in hand-overs | Both |
|---|---|---|---|
| A fall | 602, 1,282 | 572, 1,034 | 521, 756 |
| A rise | 603, 1,202 | 581, 1,144 | 541, 801 |
| An order | 696, 1,676 | 659, 1,676 | 550, 994 |

With loss only towards the leader, one rise in 300 was still 1,050 ms late. That was not traced.

**Cost.** One more datagram with each repair on a lossy link, of at most 1 kB. Longer messages are left to Raft.

Test: `TestALostEntryIsRepeatedOnALossyLink`.
