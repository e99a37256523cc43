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
The test is `TestANewLogTakesARelayOffItsSideStep`, and the model `begin` now has the rule. A plot of its own finds it, planted, in 22 of 40 seeds. Three cruder plots, among other failures, found it in 0 of 60, 1 of 80 and 1 of 50.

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

## A second reading from 287f1451 to 7b184344

A reader who wrote none of these read each change to an existing test, checker, promise and benchmark. One allowance was narrowed before it landed, and then given a test.

| Change | Verdict |
|---|---|
| The 5 s after a recent move (7a2b2988) | **Narrowed.** It was proposed for any W over a second, and for any move. The argument shows that two writes in a row can take 2W, which passes 5 s only from a W of 2.5 s. So a W of 2 s stays a known issue, and the move must have been under way at the order. **The promise is weaker than it was**, for a case that no protocol can meet. `TestOnlyAMoveAroundTheOrderWithALongWriteBoundExcusesReclosing` fails without any one of its three conditions |
| Two cases with a quiet relay are deleted (0a1d9876) | It stands. Their feeders lease, so since ee1942d9 they had no quiet relay, and showed nothing of their own. `TestNoRelayOfAFeederThatLeasesMayHaveOldReadings` holds that refusal. The standby's test in that commit asks more |
| A late armed step (2dad94a5) | Stricter. It asserts the same, and now fails without `EXPIRY_FROM_STAMP` |
| Nine tests are left to the full run (a27a4912) | As strict, since CI makes that run. One of them caught a slow call of an added standby's first node, so run them after a change to stints |
| `Unproven` beside a bypass (5868bb4d) | It stands. Only a relay's one-shot copy of normal's default is let through, as beside a lease, and any other move still fails. A planted bug shows that |
| The mode for a tie, beside a needed bypass (5868bb4d) | It stands. It changes which mode the checker expects, only in an open change for fire that lacks that relay. It excuses no state |
| P3 after a rollout's load (e8beae6e) | It stands. It needs a start, on the very group that the relay rested on, and lasts for one record |
| The test grid pauses for a switch (d8f65653) | It stands. The pause begins only during a fault, and that fault's reclosing ends it. No check changed |
| A hold that is repeated after a restore (f27253f2) | It stands. It needs a hold that was given before the restore, and the order must still be shown as overdue for a hold |
| A failed cancelling of an endless order (82246508) | It stands. The order must still be shown as overdue for that cancelling, and one that was confirmed as cancelled still may not stand |
| `partial` beside a bypass (a3993a9d), the dialling of dead modems (c57dced8), and the dates of accepted writes (af2c2aac) | Stricter |
| The test of the order of feeders is deleted (147e55a8) | Its code went with it |
| The central example's servers run under `nice` (ad2ffb97) | No delay or share changed, and only our own servers give way. Figures from before and after it cannot be compared |
| The audit judges a stale relay's epoch by the same API's word (dfe64b99) | It stands. An API keeps a relay's last word when its leader has none, which a restart of the node causes too. The epoch must still never fall at one API, nor at any once the relay is heard |
| The audit's part `standbys` (3d987045) | It only adds checks. Its short run excuses the time of a takeover, as the other parts do theirs |

The changes to `protocol` were read too, and no flaw was found. A move that replaces a question (0ee26e57) has a test and a planted rule, but no model of its timing. The other models allow any grant at any time.

**Two changes were that reader's own:**

- Seed 1407 broke `Unasked`. Normal was ordered under tags, and when they came off, a relay had the epoch before its leader's record did. The checker allowed for that only at a standing order's turn. It now also does if the log keeps a mode, no tag is on, and no hold stands or one is being lifted (a4d0bd31).
- In a scenario with `unaware`, a first node whose leader knows of no standby needs no right and no wait for W. `Unrelieved` then waits for that node. Its write in its twin's stint still fails.

Another reader, who wrote neither, then judged them. One allowance was wider than its reason.

| Allowance | Verdict |
|---|---|
| `Unasked`, as a kept mode ends | It stands. It needs a relay whose epoch is ahead of the record, so that move is still judged by P1 and P3. Any lifting will do, even beside another hold, but `Held` and `Untagged` judge the epoch once a leader records it. So the promises about holds and tags are still checked |
| No right for a first node that is alone | It stands. It applies only with `unaware`, and ends with the next stint. `Stale write` still fails a write by the node that does not serve, and `Two rights` a standby's right that outlasts its stint |
| No wait for W | **Tightened.** A standby that is removed hands over to the first node, which is left alone an epoch later. That ended the check, while the standby's last write could still land. `Hasty` now holds for W from the last stint's start. `TestAFirstNodeThatIsLeftAloneMustStillWaitForItsTwinsWrite` failed before |
| `Unrelieved` waits for the first node | It stands. It still fails once that node has been sound for 8 s, and [the reference](../docs/reference/protocol.md#standbys) states the wait |

The product [can miss that wait for W](bug-standbys-by-reload.md#what-is-left), as a directed test shows. The search has not drawn that: the first 400 seeds with `unaware` from 1500000000 hold under the tighter check.
Such seeds also lose no log, and have no relay that refuses a second connection. So the search says nothing of those cases, and `Engaged` is not checked there.
