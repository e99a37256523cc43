# With no agent, a logger's reads kept a plant limited for good

Found by an independent test of the connectors, on real processes: an emulator whose reads restart its timer, and a second client that read it every 10 s.

**How it showed.** 60 s after the last agent the limit was still 30%. The gateway looked every 13 s, and wrote nothing.

**Cause.** The node took its own silence for the inverter's. A limit that it found after a rest began another rest at once.

**Fix.** Such a limit gets one try at a lift first, within 10 s. If that fails the next rest begins, so the tries keep no limit up.
`TestALimitThatALoggerKeepsUpIsLiftedWithoutACoordinator` and `TestALimitThatCannotBeLiftedEndsOnceItsLoggerStops` show it.

**What remains.** It takes up to 17 s at the default rate, for P6's 15: `TestAnInverterThatALoggerReadsIsFreedInFifteenSeconds`. Until its first request, a gateway cannot tell an inverter that has a logger from
one that has none and takes no write. The second must be left alone for 14.9 s after a leader's last word. Revert times that are 2 s shorter would make room, but shorten every promise, and were not tried.
If the gateway is down too, nothing is left that could write. A limit that may be the owner's is never lifted, so a logger keeps that up as well.
