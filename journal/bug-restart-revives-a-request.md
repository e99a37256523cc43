# A node's restart revived a request that had been overtaken

**Found by** an independent test of the core.

**Showed as** two feeders back on normal's groups under a tie's confirmed permit. An earlier withdrawal was still waiting when the tie's node restarted. A site's permit did the same.

**Cause.** The API repeated a request until the node said that it was superseded, and the node's memory of the last number ends with its life.

**Fix.** Once the API has begun a request for another status, each older one is sent as a mere question. That is decided as each repeat is encoded, so there is no window.
Storing the number in the node was rejected: its disk may be lost, and the API knows already. Orders to a zone go one at a time, and their numbers are in its log.

Running that case again showed that such a withdrawal then waited its time out, and said "is withdrawn": a node with no status reads as disconnected. It now gets `superseded`.

**Tests.** `TestARestartOfASitesNodeRevivesNoRequestThatWasOvertaken`, `TestADisconnectionThatWasOvertakenIsToldSoThoughItsNodeRestarts`.

## A status is not all that a request says

An independent test of the clients asked for an island, and then reported it with `--already`. The two have one status, so the first was still repeated, and the node's next life took it to mean "open".
The feeder then went back to normal's groups under a formed island. Requests are now compared by all that they say (`TestARequestThatStillWaitsUndoesNoLaterReportOfAnIsland`).

Looking for the same mistake, we found that the API's own retraction of a declined request could follow such a report, and undo it. It is then not sent (`TestARetractionUndoesNoReportThatCameAfterItsRequest`).
