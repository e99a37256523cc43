# CI's time

**The problem.** `.ci/run` took 26 minutes on 32 cores, one step after another, and most steps used few of them.

| Change | By itself |
|---|---|
| Planted bugs play their shrunk cases | 104 s on 28 cores |
| The API's tests under the race detector, which have one processor, are dealt out to a process for each core | From over 9 minutes, unfinished, to 158 s on 12 cores |
| Packages of real processes run one for each six cores | Not timed alone |
| The tests, the detector and the proofs run side by side, each on cores of its own | The longest lane sets the time. The models take 283 s on 14 cores |

Priorities in place of separate cores were not tried: under the kernel's automatic groups, `nice` orders processes only within one group.
Compiling the models at `-O0` saves 2 to 7 s each, but the two searches that were timed then took 1.6 and 2 times as long.

**A short `scripts/test`.** It passes `-short`, under which a long sweep plays a few of its cases, and a count that shows that it tried something shrinks with it. `.ci/run` and `scripts/real-clock` play them all.
Skipping the sweeps was rejected, since one could then break unseen until CI.

## Ten minutes on two cores

**The problem.** `scripts/test` should pass in ten minutes on two cores, which is 1,200 s of processor time. At cc2ab66 its 2,303 tests took over 4,250 s, each in a process of its own.
That counts shared plans many times, and the audit was stopped after eight minutes. Every figure here is from a busy machine, and from one run.

| Change | Processor time |
|---|---|
| The audit, the browser, and 75 long plays and studies are left to `-short=false`, and more sweeps have a short size | Most of the gain. The audit took over 440 s |
| No `go vet`, which CI runs | 40 s less |
| A hash stands in for a signature in the whole-zone tests | From 126 s to 90 s, with `GOGC=300` |
| The API's short tests keep their files in memory | System time from 93 s to 21 s, with fewer tests too |
| The planners run at low priority beside the clusters, and nothing is compiled twice for cgo | Not timed alone. Both cores are now 99% busy |

**The result is a miss:** 654 s on two cores from a clean clone, with only the program in the build cache. Building that takes 77 s more. The tests use 1,070 s of processor time, and
compiling and linking them 220 s. A run with 17 more tests took 679 s.

The first guess was that cheaper work would be enough. But four fifths of the search's regressions is planning, and their 169 cases have 157 different grids, so there is little to share.
Every stored scenario and corner grid still ran then, the planner's corners under one of their two schemes. Some cases that plan a whole substation, at up to 90 s each, now run only at full size.

**CI.** A model that must fail is first compiled at `-O0` with little memory: 0.4 to 1.5 s in place of 2 to 12 s, for 323 of 403 checks. With `GOGC=400` a planted bug's program
builds in 13 s in place of 21 s. Without inlining it built in 11 s, but ran a third slower. The race detector has 8 of 32 cores in place of 6. The whole was not timed again.

## Under ten minutes

**The problem.** The tests grew from 2,285 at cc2ab66 to 3,222. Each package's short tests were timed once, one test after another, on two cores that other work shared.
They took 864 s of processor time without `search`, which had taken 184 s at 570a8ab3. Ten minutes have 1,200 s, and compiling must fit too.

| Package | Processor, s | Most of it |
|---|---|---|
| `systemtest`, all folders | 398 | Hundreds of tests, of which none takes over 7 s |
| `testbed/search` | 184 | 241 stored regressions |
| `planner`, `modes` and `trial` | 201 | The corner grids take 49 s |
| `protocol` | 65 | |
| `commands` and `cmd/epochrelay` | 68 | They also wait, for about 200 s |

**A wrong guess** was that the system tests mostly wait, and could run side by side. They run in virtual time, and keep both cores busy. Profiles of two folders showed planning and the nodes' own loops, and no one cost to remove.
Only the last row waits, and the planners already use that time. Real processes beside more work could fail by chance, so `scripts/test` is unchanged.

**What was done,** all under `-short` alone. The gains are estimated from each test's own time.

| Change | Gain |
|---|---|
| `sweeptest.OneIn` plays 34 of 243 regressions, chosen by name. A case that is played on 20 seeds gets 4 | About 140 s of processor |
| It plays about a third of the corner grids, and of the emulators' behaviours | About 45 s |
| 17 costly tests of planning and rollouts, the waiver's half of the tests of cuts, and two large records are `Long` | About 100 s |
| So are the upgrade from f9ef0a8, the restart beside a dead agent, and the commissioning of a lease | About 85 s of waiting |

The price is that an old bug can return unseen until CI, which plays every case. After changing the protocol, run `go test ./internal/testbed/search`, which is not short.

**The result.** Each is one run on two shared cores, with only the program in the build cache. Building that takes about a minute more.

| Run | Wall, s | Processor, s | Other work on those cores, s |
|---|---|---|---|
| At 78cf4a44, with about half of the `Long` tests' gain | 632 | 972 | 260 |
| With all of the above | 516 | 907 | 50 |

## The race lane again

At 81497b17 CI took 27 to 30 minutes, and the race lane ended last. Its two parts ran one after the other, and each ended with one long test on an otherwise idle lane.

| Change | By itself |
|---|---|
| The system tests are built without watching physics, the planner and Ed25519 | A 24th of the tests of orders took 55 s in place of 75, in one run side by side. The other part still watches them all |
| The two parts have a lane each, and the folders with the longest tests go first | Not timed alone |
| Packages of real processes run one for each four cores, in place of six | Not timed alone |
