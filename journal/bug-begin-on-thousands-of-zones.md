# `begin --all` timed out on thousands of zones

**Found by** a start of three servers with 3,600 agents each. It was a known issue with no test.

**How it showed.** `ctl begin --all` ran out of its 30 s with 479 zones to go. With one core for each server, five tries began only 157 zones.
At 3,600 feeders on a busy machine, it had not ended after 237 s, by when the agents had taken 1,500 core-seconds.

**Cause.** There were three.

1. `InTurns` lets 240 more zones begin whenever none has finished in 200 ms. That suits an order, which takes milliseconds unless its zone is dead.
   A beginning takes over a second at best, since it kept its turn while it waited for the zone's mode. So all 3,600 were under way within 3 s.
   Each asked its three agents up to 40 times a second, and those views left the servers no time to finish any. A repeat went through the zones in the same order, and asked the running ones first.
2. A beginning costs about 0.13 core-seconds for each zone, a third of it in the field's first files and TLS handshakes. That is on 32 quiet cores, and it is more on full ones. So 3,600 zones need at least 15 cores to fit in the 30 s that the API lets a request wait.
3. While a zone waited, each agent asked the other two for their logs four times a second. That cost more than a running zone does.

**Fix.**

- A zone keeps one of 120 places until it has a leader, or for 10 s. It waits for its mode outside them, and asks less often. Zones that wait go first, and those that lack an agent last.
- The error `not_begun` lists which zones were begun, which lack an agent, and which only lack the time. Without `--wait`, `ctl` repeats the request for as long as more are begun and some only lack the time.
- After twelve questions, an agent that knows its zone to be waiting asks every 3 s. A base or a new boot still has it ask at once.

A longer limit for the wait lost, since no limit suits every size, and proxies end long requests. Going on after the request has ended lost too: an order whose client has gone is not to be carried out.

**Measured** on 540 feeders and four cores of a machine whose load was about 200, in turn. The times say little there, since like runs differ fivefold.

| | Before | After |
|---|---|---|
| `ctl begin --all`, in s | 8, and 42 with a failure | 23 and 30. Another run took 45, and did not fail |
| Questions from the API meanwhile | 64,000 and 212,000 | 81,000 and 113,000 |
| While the zones wait: agents' steps in a second | 40,000 | 9,000 |
| The same: agents' cores | 1.3 and 1.7 | 1.0 and 0.7 |

At full size on 20 quiet cores, one run each, the example took 56 s from the order until every zone knew its mode, and its agents 506 core-seconds. Three earlier builds took 59 to 65 s, and 533 to 592.
That run lacked the third fix. So the work is hardly less. What has changed is that the command no longer fails while it gets on.

**Cost.** A beginning of over 60 zones asks every 100 ms in place of 25. If the field is silent, it begins 120 zones a second, since each waits a second for its witnesses.

**What is left.** Servers that cannot carry their zones' idle load still cannot begin them all. With two shared cores for the whole of that slice, devices included, neither build had finished after 2 minutes.

**Tests.** `TestABeginningGetsOnAsFastAsAStarvedServerCan` has a modelled server, and shows both the old turns and the new places.
Also `TestCtlBeginGoesOnWhileZonesAreBeingBegun`, `TestCtlBeginStopsOnceItGetsNoFurther` and `TestAZoneThatWaitsToBeBegunSaysLittleAndBeginsAsSoon`.
