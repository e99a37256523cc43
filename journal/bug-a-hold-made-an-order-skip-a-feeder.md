# A hold made an order skip a feeder

**Found by** an independent test at 2,000 feeders.

**How it showed.** A slow order for all left one feeder out as `superseded`, though only a hold on another had come. After both APIs had restarted, an old order of the other one did the same to a fast trip.

**Cause.** The API kept the last order about each thing in one of 16,384 places, by a checksum. And it took the time at which it first heard of another API's order for the time of that order.

**Fix.** The places are a map by exact names. It forgets what no request uses and is a minute old, and a ticket from before anything that was forgotten gets `late`. A declaration is judged feeder by feeder.
A hold or an order for fire gets `late` unless the other API's order is known to be later. Any other order still gets `superseded` then, since a client that repeats by itself must not restore reclosing on a doubt.

The zone's log told holds apart by a checksum of 31 bits, so an order about one could stop an order about another. It now has the thing, the id and the author's name, which it compares as releases do.
An earlier release's checksums count as about every thing, so an order that was first given before the upgrade may have to be given anew. The log's state grows by the names in its last 64 holds and releases.
The test is `TestHoldsWhoseNamesShareAChecksumAreToldApart`.

**Cost.** About 150 bytes for each thing that was ordered in the last minute.

**Tests.** `TestNoHoldStopsASlowOrderForAMode`, `TestAReleaseStopsADeclarationOnlyOnItsOwnFeeder`, `TestATicketIsLateIfALaterOrderMayHaveBeenForgotten` and `TestAnOldOrderOfAnotherAPIStopsNoFastTripAfterARestart`.
