# A fast trip reclosed on its way

**Found by** an independent test of the control room.

**How it showed.** A feeder was held in a mode of the utility's own, in which nothing reclosed. An order for fast trip took it through normal. With one link down it stayed there, reclosing.

**Cause.** `RestoresReclosing` was false for any goal that is for fire.

**Fix.** It judges the way. Between two modes for fire it looks at the groups that each relay passes, so an old plan's way from `no-reclose` counts too, and a direct one does not.
The feeder waits with an alarm. `despite_holds` is now allowed with an order for fire, if one of its feeders has such a way. A switch that has moved is still followed, and that now has an alarm too.

Excepting every change between modes for fire lost, since old plans reclose on some of those.

**Cost.** This delays a move towards more protection: such a feeder has no fast trip until its crew is clear. On an old plan with no direct way between its two fast trips, a held feeder is shown as kept, where it would have stayed anyway.

The promise that a hold turns a feeder round had an exception for a bypassed relay. A test showed that it turns round there too, so only the sentence changed.

**Tests.** `TestAHeldFeederWaitsForAFastTripWhoseWayRecloses`, `TestAHoldDelaysNoChangeBetweenFastTrips`, `TestAHeldFeederFollowsAnIslandThatHasFormedWithAnAlarm` and `TestAHoldTurnsAFeederRoundBesideABypassedRelayThatTheFastTripNeeds`. The model is `crew`.
