# A relay reclosed as it was taken back

**Found by** an independent test.

**How it showed.** People had set a feeder to fast trip by hand. It was held, and fast trip was ordered. Taking the head back put it on normal's reclosing group for 2.7 s.

**Cause.** A change opens beside people only if one of the zone's own relays has a side step to take. Here none had, so the released relay was put back by normal's order.

**Fix.** A release opens the change too, if the goal limits reclosing, and no released relay moves until it has.

**Cost.** None that was seen.

**Test.** `TestTakingBackAFastTripThatPeopleSetRestoresNoReclosing`.
