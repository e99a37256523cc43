# A gateway wrote over a person, on an old reading

Found by an independent audit and by tests of the clients, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A thawed gateway undid 8 of 8 choices, and recorded a fallback as its leader's move, seconds late | It obeyed a queued grant on the reading from before its pause | A grant that moves is followed by a reading. No write rests on an old one | `TestANodeThatThawsUndoesNoPerson`, `TestAMoveRestsOnAReadingMadeAfterItsGrant` |
| A choice made while the node was down was moved back, in an open change | A starting node adopted any group of the plan's | It stores its default, and the next one before it selects that. Any other is a person's | `TestAChoiceMadeWhileTheNodeWasDownStaysInAnOpenChange` |
| A person who chose the group of a slow selection let the next overtake it | The node took the choice for its write | No selection until the last can no longer land | `TestAHiddenVisitLetsNoSelectionOvertakeAnother` |
| A switch while the node was down was dated to its start, with no doubt | A new boot's first stay looked watched | Its event has a doubt | `TestASwitchWhileANodeWasDownIsDatedWithADoubt` |

The wait between selections was first made unconditional. With a W of 500 ms that broke P4 in ten kept scenarios, on relays that switch in 4 ms. So where W is over 50 ms, a selection that
shows within 50 ms counts as landed: no hand takes control, chooses and hands back in that time.

A move to another default waits for the disk for 100 ms at most, since a full disk must not stop a change of mode. A node that then restarts takes its own move for a person's, which costs a release.

The search draws visits to frozen nodes, and the checker no longer excuses a node that was only paused (`select-on-an-old-reading`). It needs lost reports too, since a report makes a node read first.

Each move costs one more reading. In the stories, fast trip takes 150 ms where it took 63.
