# An order that waited in the API undid a later one

**Found by** an independent test of the clients, in four forms. Looking for the same mistake gave the fifth.

| The earlier order waited for | The later one, which was confirmed | What followed |
|---|---|---|
| A reading of its zones, before a transfer | A withdrawal | The tie closed |
| The same | `--already` | A closed tie read as open, and its alarm went |
| The island's node, before a machine's permit | A report of 0.9 | The zone ended with the older 0.2, and a cap of 0.3 |
| A person's hand-back, before a release with no id | A new hold in the same name | The new hold was lifted |
| A reading, before `normal` on a feeder last seen in an island | Fast trip | The feeder went back to normal |

**Cause.** An order drew its number when it was sent, and each kind first waits for readings of its own. The API dropped an overtaken order only if its client had gone.
We had reasoned that two requests that overlap may take effect in either order. But the earlier can time out after it has acted, and statuses are promised their order of arrival.

**Fix.** Each order is numbered as it arrives. It is not sent once a later one that says otherwise about the same site, zone's mode or person's holds has been (`arrivals`), and gets `superseded`.
A hold is always sent, since a hold that stands is the safe side.

**Options.** Drawing the node's own number on arrival would have served for switches and sites only. Deciding in the API's gate would let a malformed request overrule a good one.
A waiting `reinstate` needs nothing: the leader already voids it at a later bypass.

**Cost.** The earlier order is dropped even if the later one is then turned down by its zone. Its client is told, and repeats it.

**Test.** `TestAnOrderThatWaitsIsNotSentAfterALaterOneThatSaysOtherwise`, with one case for each row.
