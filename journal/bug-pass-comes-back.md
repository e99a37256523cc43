# A removed pass came back with old disks

**Found by** reading the fix for [a lost hold](bug-api-keeps-a-lost-book.md).

**Showed as** a relay that had its pass again, in a zone that was not held. Its agents' disks had been put back while the API was cut off and the field had lost its folders.

**Cause.** The API knew a log by its holds and their count, and a pass is neither.

**Fix.** Every order comes from the one API, and the log has the number of its last. So after an election or a silence it takes the log for another if that number has fallen,
if a new deed has not raised the count, or if a relay that has had a pass has one that no order explains. It then holds the zone, and removes that pass. This covers a lost revocation too.

| Rejected | Why |
|---|---|
| Count orders for passes | Commissioning would push released holds out of the book, and a revocation is no order |
| Keep each term's first epoch in the log | A new version of the entry, which earlier agents cannot follow |
| Have each agent say where its recovery ended | A further restart forgets it |

**Tests.** `TestALogThatWasPutBackToBeforeAPassWasRemovedIsSeen`, `TestALogThatLacksAnOrderIsSeenAndOneThatHasThemAllIsNot`, `TestAnAPIThatWasOutOfReachRemovesAPassThatCameBack`. It was seen before and after on real processes.
