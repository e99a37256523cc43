# An order or a hold is confirmed by a reading from before it

**Found by** an independent test, and a reading of the journal. With a front end 18 s behind, an order was confirmed in 30 ms while a relay reclosed. A hold named no relay though a metered node was dead.

**Cause.** "Read since" counted grants, whatever the lag, and a hold had only quiet relays read.

**Fix.** A node reports its lag. The leader dates each reading by its grant less that lag, or by the grant of a move that it shows, and asks again once the lag has passed. A hold has metered relays read too.
Making `sinceOrder` itself wait lost, since a crossing to fast trip goes by that, and would have come up to 50 s late.

**Cost.** Where a relay has no move to make, a confirmation takes `fresh_within_s` longer. No move waits for it.

**Tests.** `TestAnOrderOrAHoldIsConfirmedOnlyByANewerReading`, `TestAMoveThatShowsConfirmsItsOrderAtOnce` and `TestAHoldHasAMeteredRelayRead`.
