# A tie that was only asked for blocked a fast trip

**Found by** an independent test of switching.

**How it showed.** A silent relay made a transfer time out, with its switchgear at home. A fast trip that was ordered next moved nothing. When the relay returned, the tie closed by itself, on groups that reclose.

**Cause.** A zone compared a request with the ordered mode only before it took the request up.

**Fix.** The zone tells the switch that a mode for fire is ordered. The node gives the request up only if it has read its switchgear at home, with no write on its way, and the zone serves it until it says so.
An order with no id is now taken while the switchgear is at home. A hand-operated switch counts as moved.

**What lost.** To stop the request in the zone, as a hold does, is simpler. But the opening may be on its way, and the load would then stay dead: the model shows that as `Dark`.

**Cost.** The request must be given again. While the switch's node is silent, the fast trip still waits, with its alarm.

**Tests.** `TestAFastTripStopsARequestThatHasMovedNothing`, `TestAFastTripLeavesNoSectionDark` and the model `waiting`. The search draws this trigger, and its checker catches the planted `request-outlasts-a-fire-order` in a written case.

**An independent test of the fix** found that a request which its zone first heard after the fast trip passed for one that was given in it. The node now also stops on the news that fast trip is ordered: `TestAFastTripStopsARequestThatItsZoneHadNotHeard`.
