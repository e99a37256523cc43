# A relay reclosed as it was taken back

**Found by** an independent test.

**How it showed.** People had set a feeder to fast trip by hand. It was held, and fast trip was ordered. Taking the head back put it on normal's reclosing group for 2.7 s.

**Cause.** A change opens beside people only if one of the zone's own relays has a side step to take. Here none had, so the released relay was put back by normal's order.

**Fix.** A release opens the change too, if the goal limits reclosing, and no released relay moves until it has.

A second test found two more ways: by normal into a mode of the utility's own, and from a crew's one-shot group in normal itself.
So while a feeder is held or tagged, no relay is put back from a group that does not reclose to one that does, unless a supervisor has overridden the holds or the zone has yet to reach a switch's mode.
At first any change back to normal, and any switch in force, passed the holds. A third test showed that both were too wide.

**Cost.** Such a relay stays a person's, with its alarm, until the holds are released or someone changes it at the panel. It may be out of step with its neighbours meanwhile, and holds up any change of mode.

**Tests.** `TestTakingBackAFastTripThatPeopleSetRestoresNoReclosing` and `TestARelayThatIsTakenBackWaitsForTheCrewsIfItWouldReclose`. The model is `crew`.
