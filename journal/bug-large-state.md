# A zone with many holds never restarted

**Found by** independent tests of the core and of the clients.

**Showed as** agents that stayed `recovering` on sound disks. On a path of 1,280 bytes, a working zone read `leaderless`.

**Cause.** A message of over 80 KB was sent, and dropped unread. Nothing bounded nameless holds, nor the entries that recovery sends. A higher limit alone
is no cure: one lost part spoils a message, and a burst overruns the same queue each time.

**Fix.** Holds are bounded by their encoded size. Recovery folds in every entry that its leader followed with another, since that one was certified, which also
shrinks a disk that 253d071 left. Repeats of a long message fill each other's gaps, and each starts at another part. A datagram is at most 1,200 bytes.

An independent test of that fix found that a state which changes never crossed a short queue, since each try was another message. So recovery fetches a kept answer
in pieces, dated by its first question, and a leader offers one snapshot for as long as it keeps the entries after it.

**Tests.** `TestALargeStateThatKeepsChangingCrossesAShortQueue`, `TestHoldsAreBoundedByTheirSizeYetEverythingCanBeHeld`, `TestALogOfManyLargeEntriesIsSentInAFewDatagrams`, `TestTheRepeatsOfALongMessageFillEachOthersGaps`,
`TestLargeMessagesTravelInPartsThatFit`.

A view is another message each time too, and that of 1,024 relays never crossed such a queue. So only eight of its datagrams go at once (`TestTheViewOfTheLargestZoneCrossesAShortQueue`).
