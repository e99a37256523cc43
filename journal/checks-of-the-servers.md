# The checks after the beat, standbys and quiet relays

## The search

| Commit | Seeds | Failed |
|---|---|---|
| 325d497b | 5,000 from 810000000 | None |
| 1503d199 | 6,000 from 820000000 | 820004943, `Untagged` |
| b373e44d | 10,000 from 830000000 | 830002266, 830002331, 830003995 and 830007323: still leased |

In 820004943 a node restarted with a W of 30 s, and so could not report that a tag was off. The log kept the tag, as it should. The check now allows for that wait, as the check of reclosing does.

The last four also fail at 1503d199. Each has a quiet relay beside leased ones. Three lose the event of a person's visit, and one changes the stamp, which has no event. The zone ends its leases only at the next poll.
P7 allows a quiet relay that long, but the invariants were left as they are, and this is a known issue. The choice is between dating them from the poll, and leasing nothing on a feeder that has a quiet relay.

## The search after lulls, armed steps for slow relays and whole-process liveness

| Commit | Seeds | Failed |
|---|---|---|
| 088c4a77 | 150 days of orders from 1100000 | None |
| b7166b36 | 1,000 from 1100000000 | 1100000372, `Held` |
| b7166b36 | 1,500 from 1100001000 | 1100001770, P4 |
| fe7119bf's fix, on ca0e1e4e | 500 from 1100003000 | None |
| fe7119bf | 2,500 from 1100004000 | 1100005767, an assertion |
| 551f875c | 8,800 from 1110002200 | None |
| 551f875c | 400 days of orders from 1200000 | No result: they were stopped after 90 s |
| The fix for 1100005767 | 400 from 1100010000 | None |

**1100000372 is the checker's mistake.** Every agent is wiped. The simulated operator begins the zone in `normal`, and then again with no mode before it has a leader.
The log is founded on a begin that names the mode, which may pass the hold `lost-log`. The checker remembers only the last begin, and so says that nobody named one.
It now remembers any since the loss. The case then holds, and both planted bugs that reclose under a hold are still found. That loosens a check, so it had a second reading.

**1100001770 was a new fault of timing.** Its shrunk case holds at 2a8b3b97. Two zones' first agents are cut off from the field, and make way. Ten seconds later a third zone of the same process finds its own first agent sound, and all three go home on that finding.
The two that are cut off had made way within 20 s, so they would not do so again, and their zones stood still for 9.6 s. An agent that has made way now gets a zone back only on that zone's own count. One that died, which is the case that sharing was built for, still gets it on a neighbour's.
A shorter pause would also have cured the case, but each return would still cost an outage. An agent that is cut off alone while it follows can still get a zone on a neighbour's finding. It has no pause to wait out, and making way took 0.75 s here.
The test is `TestAZoneDoesNotGoBackToAnAgentThatMadeWayOnANeighboursFinding`.

**1100005767 was an old wrong answer, and a crash.** It fails at 2a8b3b97 too. The log is lost while one relay is on its side step and the others are on their defaults. A side step counts as the default in ordering releases, and the new log read the feeder by the same rule.
So it logged `normal`, and its leader then offered that group a lease, which an assertion stopped. Refusing the offer only hid that: the relay stayed on its side step for good. A new log now takes up only an order that has each relay's very group, and so leaves fast trip in the usual way.
The models were not changed. The test is `TestANewLogTakesARelayOffItsSideStep`.

**A planted rule was no longer missed.** Later rules for slow relays bring independent leases within 5 s even without `LEAVE_IT_TO_THE_TIMER`: 4.08 s, against 3.66 s with it.
The tail of an ordered chain still needs it: 5.32 s against 4.65 s with answers in 750 ms, and 8.15 s against 5.30 s at 1 s. So the rule stays, and the chain's test now holds it.

**So was `EXPIRY_FROM_STAMP`.** Its late grant had gone ahead of its certificate, and never got its signatures, since a process keeps only the two newest. So it was dropped whatever its expiry. The test now keeps later epochs from that process.
The planted run at 551f875c was stopped after 220 s, with 494 passes and only that failure. The other bugs were not played.

## The audit

`all` ran at 1503d199 with seed 2443466913, while the machine's load was 100 to 150 on 32 cores. Both `centres` parts now hold, after [two fixes](bug-two-elections-put-an-end-off.md). Four other parts failed:

| Part | What failed | The audit's own stall just then |
|---|---|---|
| `live` | Three stale readings and a metric, at 359 s | 310 to 428 ms |
| `amendments` | Three lost leases at 284 to 290 s, and three stale readings at 359 s | 96 to 445 ms |
| `amendments --serve` | Two lost leases, at 281 and 284 s | None, and 161 ms |
| `modes --serve` | Three stale readings, at 277 s | None |

Separate clusters failed at the same moments, so I blamed the machine. That was wrong for the lost leases, which came again on idle cores: see [the trial that drags on](bug-a-trial-never-ends.md).
A reading is marked stale once its node has owed an answer for 300 ms, which a starved node may, so that was most likely the true answer. It did not come again in two runs of `modes --serve`, one with the same seed.

## A second reading of the last changes to tests

[The second reading](second-reading-of-the-servers.md) ends at e4522968. A reader who wrote none of the later changes judged these six. Two allowances were wider than their reasons.

| Change | Verdict |
|---|---|
| `Untagged` (0c0d42a5) | **Tightened.** Its reason is a node that restarts, but it gave W more after any time out of reach, a cut too. Now only a start or a waking counts. `TestOnlyANodeThatRestartsMayTakeWLongerToReportATag` failed before |
| `Convergence` (4969a746) | **Tightened.** Its three conditions are narrow, and the reference states the lost pass. But it set a flag that also lets a relay's primaries go on reclosing, for the rest of the run. That relay boots on its default, so it pins none. The allowance now has a flag of its own |
| `Misplaced` (220f8ed9) | It stands. It needs a hand-operated tie, a permit in the log, and groups that are off that tie's sequence. The relay must still land on some mode's sequence, and [Limits](../docs/limits.md#where-it-waits) says so |
| The test of thinning | As strict. It asserts the same, on a period that no longer has a handover in it. A new test holds a handover's unknown time under 0.5 s |
| The story `stalled-change` | As strict. The same moves come in the same order, after one more reading. No promised time is near |
| The release beside a tie | The 600 seeds were a search for a bug that one in 60 showed, so 20 would miss it more often than not. But the file's own seed has that case, and `TestRegressions` plays it. All 600 hold when played by hand |

The same reader judged three later changes:

| Change | Verdict |
|---|---|
| The audit keeps its sites still until trials are over (7d748bb3) | It stands. The check is unchanged, the sites are still only before its window, and the wait can itself fail |
| `PutBackUnseen` stops the agents last (f77266a4) | It stands. No assertion changed, and it now always sets up the harder case, in which no node tells on the old disks |
| `Held` remembers a mode that was named in an earlier begin | It stands. The allowance still needs a named mode since the log was lost, and an epoch that says that it came by a begin |

## The audit passes

`audit all` of bdd10e9e, with seed 2668145643, exited with 0: every check held in all twelve parts, and each control was caught. It ran once, on a machine with a load of 30 to 50.
The audit had [changed its waiting](bug-a-trial-never-ends.md) since the run of 2a8b3b97, which failed `others run on` in both layouts and `orders logged` once.

## 50,400 seeds on one commit

Seeds 1300000000 to 1300050399 ran on 2dad94a5, in ten minutes on 32 quiet cores. One failed, 1300044488: two relays still reclosed 5 s after an order for fast trip.
It shrinks to four events. Every relay takes a second to answer, people take eight of them half a second after the order, and the leader is cut off for a second. It was [traced and mended](releases-in-an-open-change.md#quiet-relays-that-are-slow-too) later.
