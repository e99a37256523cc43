# A leader that reached only the sites stayed

**Found by** an independent test, which split the field's network in two.

**How it showed.** One server reached the sites, and the other two the relays. Its zones moved no relay for an order for fast trip, until it was killed. With the API in place of the relays, every leader went to that server, and no order was taken.

**Cause.** A follower had to be no worse with both the relays and the sites. If each side won one kind, the leader stayed for good, and the sites outweighed the API.

**Fix.** `outdoes` ranks the three: relays, then APIs, then sites. A leader with no site only gives up leases. A strict ranking cannot swing, as the model `ranking` shows.
Going home still asks for all three. Weights lost, since enough sites would outweigh the API again.

**Cost.** A zone may give up its leases, or its way to a switch's node, for a leader that more APIs reach.

**Test.** `TestTheLeaderIsOneThatReachesTheRelaysThenTheAPIsThenTheSites`.

## One relay is enough

**Found by** another independent test. One link was down, between the leader and the head's node. The head reclosed for as long as that lasted, though both followers reached it.
A leader looked into silences only if a fifth of its relays had them, and a follower had to lead by a quarter of all answers.

A count now ends by asking each relay that has not answered, four times or more, and a result says how many never did. The leader counts only those that have also been silent to it for over a second.
A follower's count can thus be too high by chance, and the leader's cannot, so equal links move no zone. Each hand-over lowers the true number, so it cannot swing.
Reaching any API at all ranks above that, or a zone would give up all orders for one relay. Going home asks for it too.

**Cost.** A node that dies costs its zone one count, and another every 5 minutes, or every 20 s while a change waits. A count of 40 relays has about 20 more questions from each agent.

**Tests.** `TestALeaderMakesWayForAFollowerThatReachesTheOneRelayWhichItMisses` and `TestALeaderStaysIfEachAgentMissesAnotherRelay`.

## Elected again

**Found by** the search, on seed 9100630. A leader that was cut off from the field made way. Its heir lost its disk, the third agent's log was behind, and it was elected again. It then kept the zone for the 20 s that guard against swings.
That pause now starts at 3 s, and doubles with each making way. The case is `leader-with-no-field-is-elected-again.toml`.

## An earlier trouble

**Found by** a second test of these fixes. The sites were away for 3 s, and the leader then lost the API. It kept the zone for 22 s, since a missing API counted as one more ailing node, and more had ailed before.
The two are now remembered apart, and a trouble that is over explains no other. Test: `TestAnEarlierTroubleDoesNotKeepALeaderThatHasLostTheAPI`.
