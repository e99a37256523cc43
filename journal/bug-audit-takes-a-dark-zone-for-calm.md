# The audit took a zone with no power for a calm one

**Found by** playing a loss of power on one machine, which the manual of 253d071 had left unplayed for P6.

**The run.** `audit/scenarios/machines.toml`, cut to 4 feeders, 60 relays and 130 s, was played by four shares of `spread` on loopback, with DNP3 devices.
The three with the agents were killed together for 20 s, and later the one with the field. Both checkers found that P6 held, the audit in 40 checks.

**How it showed.** The audit failed `P4 500 ms, modes` with 6,000 ms. An order had been scheduled while every relay of its feeder was dark.

**Cause.** A calm zone was one with no injected failure, and no node that had stopped or started in the last 5 s. A loss of power is not injected, and can last longer.

**Fix.** An order is not timed while a relay's node of its zone is down. The other 90 moves of that run took at most 78 ms.

**Test.** `testLateOrders`: relays that do not follow an order fail the check, unless their nodes are dark.
