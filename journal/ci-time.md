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
Skipping the sweeps was rejected, since one could then break unseen until CI. The cases that once failed always run, and are now most of the time of `search` and `planner`.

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
Every stored scenario and corner grid still runs, the planner's corners under one of their two schemes. Some cases that plan a whole substation, at up to 90 s each, now run only at full size.

**CI.** A model that must fail is first compiled at `-O0` with little memory: 0.4 to 1.5 s in place of 2 to 12 s, for 323 of 403 checks. With `GOGC=400` a planted bug's program
builds in 13 s in place of 21 s. Without inlining it built in 11 s, but ran a third slower. The race detector has 8 of 32 cores in place of 6. The whole was not timed again.

## Where the short tests' time goes now

The tests have grown from 2,285 at cc2ab66 to 3,222. Seven packages were timed at 570a8ab3, one at a time on two cores, once each, with compiling left out. The whole was not run.

| Package | Wall, s | Processor, s | Most of it |
|---|---|---|---|
| `testbed/search` | 99 | 184 | 241 stored regressions |
| `systemtest/orders` | 44 | 85 | No test takes over 3 s |
| `planning/planner` | 51 | 80 | |
| `systemtest/upkeep` | 42 | 80 | No test takes over 4 s |
| `cmd/epochrelay` | 147 | 36 | Waiting. The upgrade from f9ef0a8 takes 64 s |
| `commands` | 52 | 33 | Waiting. One test of commissioning takes 18 s |
| `physics/importer` | 5 | 5 | |

These use 503 of the 1,200 s of processor time that ten minutes have. And on two cores `scripts/test` runs the packages of real processes and of `systemtest` one at a time, so four of
them take 285 of the 600 s. Two changes would gain most: a short size for the regressions, and letting the packages that mostly wait run side by side.
