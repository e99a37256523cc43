# `begin` took silence for a new zone

Found by independent tests of the core and of modes, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A zone whose field was 0.6 s away began unheld, though every node remembered it | The survey waited by the agents' round trip, and later answers changed nothing | It waits by the field's. Each node stores the first term that it followed, and tells each new leader. One from another log holds the zone, however late | `TestBeginWaitsForAFieldThatIsFarAway`, `TestANodesMarkHoldsAZoneThatIsBegunAgainEvenIfItIsHeardLate` |
| A refused `begin --all --bypassed` had begun another zone | Zones were begun side by side, and checked in the answer | Named relays are checked first. Any later refusal names the zones that were begun | `TestABeginningThatIsRefusedBeginsNoZone` |
| A remembered hold with no name was replaced by `begin`'s own | Holds were known by their authors' names | They have ids | `TestEachPersonReleasesTheirOwnHold` |

The mark is the first term and not the last. A node that follows the new leader would overwrite the last before it had told of it. The log never forgets its `lost-log` hold, so a mark holds a zone once.
