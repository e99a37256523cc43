# The checks after the known bugs were closed

## The search

| Commit | Seeds | Failed |
|---|---|---|
| 38da664c | 8,000 from 710000000 | None |
| 3f628dd0 | 2,000 from 998300000 | 998301138, `Overread`; 998300955, P4's 500 ms |
| 4aeff3b1 | 15,000 from 720000000 | 720000778, `Overread` |
| 8041e14f | 10,000 from 730000000 | 730002878 and 730007228, `Overread` |

Seed 720000778 shrinks to answers of 1 s under 60% loss, where each lost message costs a reading. The last two were not shrunk.
In 998300955, an island is withdrawn beside a held relay, and its node takes a second to open the boundary. Why it waits is not traced. Both kinds have marked tests.

The next 5,000 seeds had one more failure when this was written, which had not been looked at. The aim is 50,000 on one commit.

## The audit

`all` ran at f5784c59 with seed 1194206879, on twelve cores of a machine whose other cores were full. It exited with 1. Every history and control held, and nine parts.

| Part | What failed | Cause |
|---|---|---|
| `amendments --serve` | `others run on`, five times: a feeder's head lost its lease | Not traced. [Earlier runs](bug-audit-after-the-fixes.md) failed so when they starved themselves, but the slow lane and the shared log are new since |
| `centres` | `order timed`: a feeder kept its fast trip past its end, with no API | Not traced. It looks like the stated limit, which the chapter can meet when it kills leaders |
| `centres` | `rights`: a cancelling by someone with no right got 409 `late`, and not 403 | By the code, the turn is checked before the order's list, so nothing was done. The right should be judged first |
| `centres --serve` | It stopped, since `backup` refused | The audit copied the agents' folders without their process's log. The manual copies both, and the audit now does too. That part has not been played again |

## What the first fixes missed

Every wrong answer on the list had a fix and a test within an hour. An independent test on real processes then found eight more faults, most of them in those fixes.
Three restored reclosing under a hold. So a row is not closed until someone else has tried it.

Twice a commit overwrote earlier work unseen, by a squash onto a newer main and by a new file with an old file's name. Comparing the names of tests before and after finds both.

`planted` falls back on a search when a kept case no longer shows its bug, which once took 15 minutes. Its short test does not compile the plants. So run `-plant` after any change of timing.

## Since then

The island was [no bug of the nodes'](bug-a-stopped-withdrawal-is-timed.md), and nor was the untraced failure, seed 730010290. `Overread` [is fixed](reclosing-beside-slow-leases.md#a-slow-relay-was-read-with-no-pause).

Of 4,700 fresh seeds on the commits of those fixes, some of them aimed at slow answers, restarts and people, two failed. Both are about releases, both fail at a74d78d6 too, and neither is traced.
In 748000586, a head goes straight to a tie's group while the others are still on normal's. In 749001928, a relay that nobody had touched is sent back to normal's default as its neighbours are released. Both are known issues.
