# On slow links one wrong clock dated the record, and timed orders stood still

**Found by** an independent test. Messages took 1.1 s. One machine had agents and an API, and a clock that was a minute ahead. Its feeders' history had fast trip, with no doubt, for 18 s in which they reclosed.
With right clocks, a timed order never ended. With the leader's an hour behind, one never started.

**Cause.** A reading of a clock that took over 2 s was dropped. That left the leader with its own clock and its own machine's API, and two that agreed were enough.

**Fix.** Every reading counts, as an interval that is as wide as its round trip. The time is sure only if most of the agents' clocks agree, since an API may be no second clock.
If those confirm it only to within more than 0.5 s, that is its slack. A slow reading does not replace a quick one of the last seconds that it fits, or every stall would widen the doubt.

**Cost.** On slow links the unknown time around a change grows with the round trip, and an order ends up to that much later. The record is in doubt while a leader hears only an API's clock.

Two tests took a reading of 4 s for none. One now gives none, and the other wants a doubt of 4 s where it wanted 0.5 s.

Test: `TestASlowReadingRefutesAClockAndWidensTheDoubt`.
