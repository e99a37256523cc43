# A stream said nothing of the switches before a late first view

**Found by** an independent test's checker, on one of ten fresh seeds, on real processes.

**Showed as** four switches with no event and no `missed`. The API had restarted while it was cut off, and the stream's `gap` came before them.

**Cause.** A zone's first view announces nothing. Lists and exports had that span as unknown, but a stream had only `stale` and `live`, after which switches are otherwise told.

**Fix.** A first view that ends a `stale` spell gives `missed`, if a relay has switched since the API started.

**Test.** `TestSwitchesBeforeALateFirstViewAreSaidToBeMissed`.
