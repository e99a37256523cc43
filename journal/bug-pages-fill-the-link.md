# A restarted API's pages of holds ended leases

**Found by** rerunning the case of [an agent's catch-up](bug-catch-up-fills-the-link.md).

**Showed as** a leader's queue that grew past a second at 128 kbit/s, so that it gave its relays up.

| Cause | Fix |
|---|---|
| Pages went as fast as they were asked for, whatever else was on the link | They are three times as far apart as a heartbeat is delayed, and at most 1 s. Heartbeats wait behind snapshots and copies too, so that is one shared pace |
| A heartbeat that was only queued was repeated every 30 ms | Every 100 ms while something long is going |
| A lasting queue crept into the shortest round trip, so pages grew to four datagrams | A portion does not grow while the usual trip is far above the shortest, and under 300 ms. Without that limit a long link with jitter took over 30 s for its holds |
| The last page was neither paced nor spared its repeats | It is, if it follows others |

On real processes at 128 kbit/s no relay moved, for 10 moves and 2 elections before, and the holds were shown after 27 s, for 38. At 256 kbit/s they take 15 s, for 13.

A read waits for its turn and is not dropped, or each page would cost the API a round of 300 ms.

At first every follower's delay counted. On real processes one distant follower then slowed the API to a page a second (`TestADistantFollowerDoesNotSlowAReaderOfTheHolds`).

**Test.** `TestAReaderFetchesTheHoldsOnTheThinnestLinksAndDisturbsNobody`. It now runs for 40 s, and its twin at 256 kbit/s for 20 as before. In 20 s it needed a page in every second round with no slip,
and the fetch takes 20.1 s. The longer run is what showed the last page's fault. Since a [second reading](second-reading-of-changed-tests.md), both must have the holds in 20 s, and both run for 40.
