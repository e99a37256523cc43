# An end overtook an order that a zone with a leader had missed

**Found by** two independent tests of the fixes for orders.

**How it showed.** A feeder reclosed at one order's end, though the next was saved in other zones. It had been cut off for 0.7 s as that was given, and the APIs had then stopped. Or it had 32 orders, and the next waited for room. Writing the fix found a third way: its agents were cut off from the API, and its relays were not.

**Cause.** A zone doubted that it had every order only after a time with no leader. That also assumed that an API waits for over a second, which a short `wait` made false.

**Fix.** The doubt now comes at the end itself.

- Before a clock restores reclosing, the leader asks its relays' nodes for warnings. If one is of an order that should be in force, and that the log lacks, the zone waits for an API. So does a full log that hears an API.
- An API warns of protection that a log has no room for. Its briefing carries that order, and the zone ends the old one and takes the new one in one epoch.
- An order's answer waits until the nodes are warned, or the zone has been silent for 2.5 s, which it takes for a gap.

To count every brief gap would have left an order overdue after any election that came with the loss of the APIs. A larger log would only have moved the limit.

**Cost.** Such an end takes one round trip to the relays' nodes more. It is up to 1 s late beside a node that has just fallen silent, 5 s if most are silent, and about 2 s in a full log, or 10 s if another zone is unheard too. A fast trip that a feeder misses can be answered 2.5 s after it was given, whatever its `wait`.

A zone that no warning can reach, and that notices no gap, still ends its order on time. It cannot tell that from a control room that is cut off with nothing to say.

**An independent test of the fix** found that any later order hid a warning, that a node which restarted was not warned again, and that a zone went on waiting after the missed order's own end. A warning now names its orders, and is renewed every 10 s. See `TestAWarningLastsAsLongAsItsOrder`. An API that misses a zone no longer briefs one that is warned of an order which it does not know: `TestAnAPIThatMissesAKeeperOverridesNoWarning`. An inquiry is followed by a last call too, and a warning is spent once the log may have forgotten its order.

**Tests.** `TestACutOfUnderASecondLetsNoEndOvertakeTheNextOrder`, `TestAWarningPutsOffTheEndInAZoneThatKeptItsLeader`, `TestAFullLogTakesTheNextOrderAsOneRunsOut`, and the model `owed`.
