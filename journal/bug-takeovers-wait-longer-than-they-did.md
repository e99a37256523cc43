# Two takeovers waited longer than at 08fc99c9

**Found by** comparing the changelog with the last release. [Rights that follow the network](bug-rights-expire-on-the-way.md) had made two waits of 5 s into waits of up to 20 s.

## A zone that is begun with a silent paired node

**This one stays at 20 s.** We built a shorter wait, and it allowed a stale write.

A new log cannot know how long the lost log's rights were, so it waits for the longest from its first election. But a right counts from a moment at which a majority followed its leader,
and an agent that waits to be begun follows nobody. So we had each vote say for how long its agent had waited, and the first leader counted the 20 s from the latest of those times.
Its model and its tests passed. [The patch](bug-takeovers-wait-longer-than-they-did.patch) has them, and applies to eae56acd.

**An independent test broke it on real processes, in three runs of three.** Replacement servers with empty disks had waited for 45 s off the network, while the old ones went on and gave a right of 15 s to a node that froze.
The old ones were switched off, and the new ones plugged in and begun. The node woke after the next order was confirmed, and moved 3 to 6 relays.
The model had one process for each agent. That a process has followed nobody does not show that its agent has not.

| Option | Why not |
|---|---|
| Count from when the node that answers last heard any leader | The old leader may have reached only the silent node |
| Count from when the agents first heard the field | Old and new servers can both be in reach of it |
| Wait at least until a node hangs up, 7 s and W | That would make safety rest on a rule that is only timing today. It was not modelled |

`TestAgentsThatHaveLongWaitedToBeBegunStillWaitOutTheLongestRight` keeps the wait. The search never lost a log under long rights, so it has a plot for that now, and a planted bug.

**A lead.** Shrinking a seed of that plot, 1417, took the loss of the log out, and `Unrelieved` still fired. That check allows 8 s, even for a right of 15 s that was given just before a slow spell ended. No drawn seed has shown that.

## An election on slow links

A new leader waits for the length in the log, which was rounded up to 5 s. At 0.45 s a hop, rights lasted 5.7 s and it waited for 10. The length is now rounded to a second, so it waits for 6.
That costs an epoch for each second by which the longest round trip so far raises it. A second election [no longer repeats the wait](bug-elections-start-a-takeovers-wait-again.md).

What is left is 3 s and three round trips, which a right needs to be of any use. It reaches 9 s at 1 s a hop, and beyond that 08fc99c9 moved no such relay at all.

**Not built:** withholding all rights while a zone on slow links is at rest, so that a new leader need not wait. An order's first steps could then not go ahead of its certificate, and a probe or a release would need an epoch first.
That delays every order on those links, to gain time only when a leader and a node are lost together just before one.

Test: `TestANewLeaderOnASlowLinkWaitsNoLongerThanRightsLast`.
