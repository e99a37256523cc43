# A person's choice was undone

Both were found by an independent test of the core, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A person took a relay off a leased group to its default, and the zone leased it again 30 ms after the hand-back | The node took the default for the group that the zone had left it on. Zones with no modes logged no choice | Taking it off a leased group is a choice, which needs a release. Every zone logs a chosen default | `TestAPersonsChoiceOfTheDefaultStaysUntilItIsReleased` |
| A release undid a group that was chosen after it was given | It was dated when it was first sent, after waiting for a hand-back or for another order | It is dated when its request arrives | `TestAReleaseThatWaitsUndoesNoLaterChoice` |

A visit that leaves a relay on the default that it already had shows no choice. A hold keeps it there.
