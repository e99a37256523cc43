# A leader that reached only the sites stayed

**Found by** an independent test, which split the field's network in two.

**How it showed.** One server reached the sites, and the other two the relays. Its zones moved no relay for an order for fast trip, until it was killed. With the API in place of the relays, every leader went to that server, and no order was taken.

**Cause.** A follower had to be no worse with both the relays and the sites. If each side won one kind, the leader stayed for good, and the sites outweighed the API.

**Fix.** `outdoes` ranks the three: relays, then APIs, then sites. A leader with no site only gives up leases. A strict ranking cannot swing, as the model `ranking` shows.
Going home still asks for all three. Weights lost, since enough sites would outweigh the API again.

**Cost.** A zone may give up its leases, or its way to a switch's node, for a leader that more APIs reach.

**Test.** `TestTheLeaderIsOneThatReachesTheRelaysThenTheAPIsThenTheSites`.
