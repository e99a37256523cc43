# The list of unprotected lines left some out, and named the wrong relay to open

**Found by** three independent tests. There were four faults.

- **A move on its way.** Fast trip was ordered just as the head took its reclosing group. For 1.6 s the list said 0 km, since it went by the last reading.
  In an open change a relay's group is now known only if it is `Settled`. Asking for `!Due` too would have made a relay on its side step unknown, and "no device recloses" could never be said.
- **A supplier that recloses.** Only the feeder's own relays were looked at. `Watcher.SupplyOf` now follows every tie that may be closed, through any number of feeders. Lines may reclose unless none of those can, and always on an abnormal feeder.
  It takes all of a supplier's devices, and not only those on the way to the tie. That may say too much, but with an unproven tie nothing shows which trips first. A supplier that may reclose raises an alarm.
- **The normal topology.** During a restoration the open head was said to cut off the whole feeder, and the tie's relay was not listed. Sections now come from the grid's tree with the switches as they stand. The last such tree of each part is kept.
- **A feeder with no fast trip.** An order with no id leaves no trace in it, so it was not named. The answer now always has `no_fast_trip`.

**Cost.** A relay that has a grant to answer counts as slow for that moment. It first counted as reclosing too, so a stalled change between the two fast trips named it now and then.
The leader now says if no group that it may be on recloses.

Tests: `TestARelayThatMayBeMovingIsNotCountedOn`, `TestLinesMayRecloseUnlessAllThatMayFeedThemHasStopped`, `TestWhatOpeningARelayCutsOffFollowsAClosedTie` and `TestAFeederThatAnOrderWithNoIDLeavesOutIsNamed`.
