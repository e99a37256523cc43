# An old cancelling overrode a later warning

**Found by** an independent test of the latest fixes for orders.

**How it showed.** A cut-off feeder missed an order and its cancelling. The centres had parted, and one gave the order again. The other then briefed the feeder, which left fast trip at the end of its earlier order.

**Cause.** An API that misses a zone must not brief past the [warning](bug-end-overtakes-a-missed-order.md) of a giving that it does not know. But a zone named only the edition, unless its own log had the cancelling.

**Fix.** The zone also passes on the warning's date, and the API compares that with the last word that it knows.

**Cost.** Six or seven bytes for each warning, in the view of a zone that waits for a briefing.

**Test.** `TestACancellingThatAZoneNeverHadOverridesNoLaterWarning`.
