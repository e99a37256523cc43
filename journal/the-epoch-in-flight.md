# Waiting behind the epoch in flight

## Problem

A zone certifies one epoch at a time. So an order, or the crowd of a mass trip, could wait a round trip for an epoch that hardly mattered.
Traces of single zones in `sim` gave these counts, in ms. A hop takes 2 to 3 on fibre and 20 to 60 on LTE. A move takes 6: a reading, a write and its report.

| Line | Steps | `sim` | Floor |
|---|---|---|---|
| `feeder` | Four hops: to the leader, a follower, back, and the relay. Then three moves | 29 | 20, with two hops and no reading |
| `feeder-lte` | Three hops, since followers sign to the relays, and three moves. Eleven of the slowest 14 of 180 orders had first waited 11 to 74 for an epoch | 177 | 120, with two hops |
| `mass-trip` | The first report comes at 3, and gets an epoch of its own. The crowd's is proposed at 9, and the first relay has it at 14. Each of three moves takes 6, with two hops between them | 41 | 30 |

## An order overtakes

Among three agents, an order's entry now goes out at once, if the one in flight changes only sites' statuses. It takes those over, and the overtaken entry gets no certificate. So an epoch's number can be skipped, as it is at an election.
Nothing can have acted on the overtaken entry, since it names the same groups as the last. Five agents can lose both entries after a relay has acted on the second, and use its number again (`OVERTAKE_AMONG_THREE` in `models/recovery`), so they still wait.

These are p99s of `feeder-lte`, with the slowest feeder in brackets. The smaller runs have 30 feeders, and 360 samples in `sim` or 198 on real processes, where they had three cores of a busy machine.

| | Before | Overtaking | **And both entries sent together** |
|---|---|---|---|
| `sim`, three seeds | 177 (188), 176 (190), 188 (225) | 143 (171), 148 (171), 142 (187) | 144 (180), 145 (154), 141 (153) |
| Real processes, three seeds | 228 (238), 222 (258), 188 (189) | 158 (170), 193 (370), 167 (174) | 153 (196), 203 (211), 172 (175) |
| 120 feeders on 32 quiet cores, four seeds | 234, 240, 213, 218 | 249, 234, 250, 378 | Not run |

**The quiet machine showed no gain for the first form, and the second has yet to run there.** That build was also from before steps went ahead on fast links, and still refused to arm a relay after one slow answer.

The first form had a stall of its own, which is the likely cause of the 370 and the 378, though neither was traced. If the second entry reaches a follower first, it is refused, and Raft ignores a refusal that comes after the first entry's acknowledgement.
The leader therefore has Raft send both together. The median does not change, and nor does `feeder` on fibre, where few orders meet an epoch.

Certifying both epochs was not built. Most of the leader goes by one entry in flight, and the first certificate would only have come a little sooner.
A crowd does not overtake: its first few reports would, and the rest would then wait behind an epoch that moves relays.

The search overtook 186 times in 450 seeds. In 200 scenarios of churn, orders and failing leaders it did so 1,866 times, and none failed.

## A fall waits for its crowd

No relay can move for a site's fall until its inverter has obeyed. So until then the fall waits a third of the agents' round trip, and at most 4 ms, and the crowd shares its epoch.

| `mass-trip`, median / p99 | Before | After |
|---|---|---|
| `sim`, 30 feeders | 18.2 / 41, 18.0 / 40, 18.2 / 40 | 16.0 / 40, 16.2 / 40, 16.3 / 40 |
| 120 feeders on three servers and 32 quiet cores, in turn | 31 / 76, 27 / 69, 28 / 70, 29 / 68 | 29 / 62, 29 / 62, 27 / 62, 28 / 64 |

The real runs are of a trial that had no bound of 4 ms. In a storm in `sim` the median save went from 12.1 to 12.4, and moves did not change. The p99 of a trip's saves rose from 23 to about 30 on two seeds of three.
`sim` would have rejected this, as [an earlier try](where-the-milliseconds-go.md#mass-trip) did. The gain is probably the work of the first epoch, which every zone spent just as the crowd was arriving.

## What is left

- **`mass-trip` misses its goal of 44.** Two later waves take 22 of the 40 in `sim`, against 20 in the floor. Only arming could shorten them, and a lease is never armed. The rest of the real time is work.
- **Moves towards the default without a certificate** were not built. A trip moves relays the other way, and P3 allows only a fallback without one.
- **The hop to the leader** could go only if orders went to all three agents, which Raft does not allow.

## Against 4cca65ba

These are p99s from `go run ./bench -sim -serve -short -feeders 30 -seed 9300 -source OLD`, with orders overtaking and before falls waited. Each but the last is one run.

| Line | Now | 4cca65ba |
|---|---|---|
| `roomy-storm`, `storm-kill`, `slow-leader`, `mass-trip` | 30, 78, 33, 39 | 28, 84, 32, 41 |
| `feeder`, `feeder-kill`, `feeder-radio`, `slow-relays` | 30, 69, 966, 3,041 | 40, 78, 2,529, 3,041 |
| `restoration`, `restoration-lte`, `storm-lte` | 67, 490, 234 | 88, 629, 228 |
| `storm`, pooled from three full runs after both changes | 27 | 27 |

Tests: `internal/protocol/overtake_test.go`, and `TestAFallWaitsBrieflyForItsCrowdAndAStreamOfThemNoLonger`.
