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

## The audit

`all` ran at 1503d199 with seed 2443466913, while the machine's load was 100 to 150 on 32 cores. Both `centres` parts now hold, after [two fixes](bug-two-elections-put-an-end-off.md). Four other parts failed:

| Part | What failed | The audit's own stall just then |
|---|---|---|
| `live` | Three stale readings and a metric, at 359 s | 310 to 428 ms |
| `amendments` | Three lost leases at 284 to 290 s, and three stale readings at 359 s | 96 to 445 ms |
| `amendments --serve` | Two lost leases, at 281 and 284 s | None, and 161 ms |
| `modes --serve` | Three stale readings, at 277 s | None |

Separate clusters failed at the same moments, which points to the machine. That is not shown for the last two, where the audit noticed no stall. It must be played again on idle cores.

## Changes of tests that nobody else has read

[The second reading](second-reading-of-the-servers.md) ends at e4522968. Since then `Untagged`, `Misplaced` (220f8ed9) and `Convergence` (4969a746) have each gained an allowance.
The test of thinning begins its period after the leader's return, the story `stalled-change` is 47 ms later, and the test of a release beside a tie plays 20 seeds in place of 600.
