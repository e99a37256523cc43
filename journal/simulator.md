# One test bed for two drivers

**Problem.** Real processes and virtual time must play the same scenario through the same grid and relay
models, or a seed that passes says nothing of a real run. And nothing may do work that grows with the
whole utility while it runs.

## Drawing events

| Option | Why, or why not |
|---|---|
| One generator for the utility, dealt out to substations | Every machine would draw every change, and one more event would shift all later draws. |
| **A stream for each substation** | Chosen. Poisson streams add up to a Poisson stream, so each takes its share of the rate. "The first N of a shuffle" comes from a keyed permutation, which ranks one member without listing the rest. |

The price is that `rate` is a mean: 50 a second for 58 s gave 2,954 changes, not 2,900. A cloud needs the
whole map, so it is drawn once for each front and shared.

Substations then share nothing, and the simulator needs no synchronisation beyond a common time zero.
The Larkspur storm takes about 20 core-seconds, and planning it 16 more, so nothing was tuned further.
Raising GOGC from 100 to 300 changed nothing (5.8 and 4.9 s against 5.5 and 5.0 s on 32 cores).

## A stale limit

The first sketch set a site's true output to its status, cut to the last limit that its node had given.
With the site in another process that is wrong. After a fall and a quick rise, the grid still holds the old
limit, while the node has lowered its cap and the relays have sped up. The test bed would break the
envelope and blame the system. Having the grid work out the new band would copy the site's logic. So
statuses are numbered, and output cannot rise until the node has answered the latest.

## Aiming faults

A switch lasts about 10 ms, so faults at random times miss it: 2 of 1,971 in a day. An aimed fault waits for
a relay to say that it is switching.

| Wait | Strikes within | Aimed, a second | In mid-switch, in the storm |
|---|---|---|---|
| 3 s | 8 ms | 5 of 13 | 88 of 733 |
| 8 s | 4 ms | 18 of 21 | 468 of 1,190 |

The rest are at substations where skewed churn moves no relay. On real processes the news takes time
too: with an even lag of up to 4 ms, a small storm had 38 of 88 there and 73 in virtual time. The lag now
leans early.

## Scenarios for the controls

We expected the storm to expose `per-change`. It does not: a round takes 5 ms and the hottest zone
sees about 10 changes a second, so p99 was 16.9 against 16.6 ms. At 500 a second it was 23 against 19 ms.
At 2,000 the backlog never drains, while merging gives 23 ms; hence `hot-storm`.

`lone-fallback` broke P1 only twice with one feeder partitioned at a time, since most pairs are independent.
With all agents dead it broke it 210 times; hence `coordinator-lost`.
