# An override outlived its order

**Found by** an independent test that held an API's messages up.

**How it showed.** A supervisor's `normal --despite-holds` was logged, but the override behind it was held up. Fast trip and a plain `normal` followed at another API. The old override then arrived, and the held feeder reclosed.
In the same way, an order for `normal` that was given up followed a later standing order for fast trip.

**Cause.** An override was checked only against later holds. A standing order set no precedent at all.

**Fix.** The API checks that the zone's book has no order but the request's own since the request came, or since that order. It sends the number of the last one, and the zone refuses the override if it has a later one.
An end by the clock does not count, since nobody ordered it. A second test cancelled an order that had never started, and so overrode the holds that kept another. An override now goes only where its order had started, and a cancelling's only where the holds keep that very order's mode.

A standing order that limits reclosing now logs a precedent of its own kind. That stops only orders with no id that restore reclosing.

Two simpler ways lost. To send only the number of the request's own deed fails for a supervisor who repeats a colleague's cancelling, since that logs nothing.
To file standing orders under the ordinary topic of modes would let tomorrow's schedule turn down a fast trip that was slow to arrive.

**Cost.** An override that crosses any other order for the feeder must be given again. A zone stores up to 32 more precedents.

**Tests.** `TestAnOverrideThatWasTakenBackRestoresNoReclosing`, `TestAnOrderForNormalThatWasGivenUpFollowsNoStandingFastTrip`, `TestAnOrderForNormalThatAProxyHeldFollowsNoStandingFastTrip` and `TestAStandingOrderStopsNoFastTripThatWasHeldUp`. The model is `callback`.
