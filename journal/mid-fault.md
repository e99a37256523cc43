# The margin is proven while sites trip in mid-fault

**Problem.** A machine or a solar farm that trips during a fault steps the currents. The README said that only a table written by hand then left a backup under 0.3 s. That was false.
Random trials had met 1 such fault in 1,656 on a failing grid, and so had missed it. A directed sweep, with three relays and one large site, gave these on `plan`'s own tables:

| Site | Proven, of 300 | Under 0.3 s before | After |
|---|---|---|---|
| Machine | 258 | 16 | 0 |
| Grounded machine | 286 | 22 | 0 |
| Solar | 291 | 2 | 0 |
| Battery | 299 | 0 | 0 |

The least that was left was 0.274 s. The same number of grids is proven before and after.

## What a step can break

A backup's stage that runs throughout trails the primary at the lower current, and one that starts at the step trails a primary that starts no later. So the steady proof covers stages and backstops.
A curve keeps its travel. After a step up it covers its last 0.3 s sooner. After a step down it is ahead of a primary whose stage has dropped out.

| Option | Result |
|---|---|
| Add 0.05 s to every link | The sweep passed, but it proves nothing, and slows every stage |
| Check the finished table, add each shortfall to its link, and plan again | This was the intention. It slows stages that are not at fault, and the modes' designer and the fixed rival would each need the loop. Not built |
| Make the step a part of the need, and have the fitter raise only the curve's multiplier | Taken. `verify`, modes, rollouts and the rival all get it from `Need.Holds` |

[The first look](limits-of-the-proof.md) feared grading two currents. It is cheap if it is done only for a curve that would otherwise be the best.
The check halves cells of the two currents, and samples nothing. The worst time for the step is solved, since the primary's three clocks are each linear in it.

A primary's faster group can do worse than its default, if it has a stage where the default has a curve. So the proof tries every group that the table allows, and `plan` drops a leased group that fails.

## How far currents step

`bounds/steps.go` takes each site's current over that of a bolted fault where its way joins the fault's. That needs few more solutions, and holds for any set of sites.

We checked it against true currents, since slack in the settings could hide a low bound. **The first version was too low** in 9 of 3,000 grids, by up to 8%: a grounded machine returns the residual that a heavy fault between phases induces on a line that is not transposed.
With that added, 3 of 700 `crowded` grids were still over by up to 2%. The step now has the usual guard of 2%, and those seeds are in the test. The 700 were not run again.

## The dropout ratio

**We first left it out as negligible.** The trial, which now trips sites in every state, at once failed two of the corner grids. A stage stays running down to 97% of its pickup, while the primary's curve slows. They left 0.241 s and 0.298 s.

| Rule | Result |
|---|---|
| The primary's curve, stages and backstop must all do at 97% of the backup's current | It closes every case. But it raises each pickup in a chain by 3% of its excess. A corner grid lost its plan, two ties their restorations, and 12 mixed feeders a transfer. We could show no true fault in any |
| Only its curve must. Its stages and backstop count as held too | Taken. It mends both corners, and loses none of those |

The second leaves out a window of at most 3% of the load between the relays, and only where that load is at its bound. The proof names it. The trials play real timers, and have not met it.
The first rule has [since been taken](bug-backup-outlasts-a-dropout.md).

Fuses keep their own rules at steady currents, and a second step in one fault is not covered. The proof names both.

## Cost

These are single runs of `--scheme leases` on a busy machine, with and without this change alone.

| | Mean operate time on defaults, ms | With leases | Processor time, s |
|---|---|---|---|
| Plain utility, 120 feeders, seed 7 | 339 to 340 | 311 to 312 | 36 to 37 |
| Mixed utility, the same | 268 to 269 | 268 to 268 | 156 to 177 |

An earlier run of the plain one took 43 s. The example of five machines goes from 655 to 663 ms. IEEE 13, 123 and 8500 and Oberrhein do not change.
Tables that earlier versions made mostly fail `verify` now, in about 120 places on 12 mixed feeders. Their curves sit on the old bound, and few of those are true faults.

## What was proven still is

f9ef0a8 and this version planned 460 fresh small grids of five families. Each proved the same 336, and none lost a transfer. Both prove the example, those four public feeders, and the utilities above.

One grid of the tests, `service-fault-in-a-transfer`, keeps its plan under `leases` and `fixed`, and loses it under `modes`. Its old plan had a true fault: a ground fault of 5.68 ohms on l18 left Rt1 0.298 s behind Rt4, as sites stepped its residual from 689 to 669 A.
Rt1 now needs nearly all of the 2 s allowed, with no room for a mode's blind time.

### Most of the old tables that are refused have no fault that we could find

The grids are still proven, but their old tables mostly are not. We had f9ef0a8 plan fresh grids, from seed 880000, and gave its tables to `verify`. Each refused one then met 150,000 faults on the true grid, with sites that trip.

| Family | Tables | Still proven | Refused only as their fast trip is slow | Refused in mid-fault | Of those, with a true fault |
|---|---|---|---|---|---|
| `equipped` | 76 | 16 | 4 | 56 | 5 |
| `grown` | 43 | 20 | 4 | 19 | 2 |
| Plain utility, two feeders | 12 | 0 | 0 | 12 | 1 |
| Mixed utility, two feeders | 12 | 0 | 0 | 12 | 4 |

So 12 of 99 have a true fault, and **for the other 87 we can show none**. That is a floor: 20,000 faults had found only 3. The first fault met left under 0.3 s by 5 ms or less in eight of them.
In the other four it left 0.273, 0.260 and 0.088 s, and once the backup tripped first.

All 12 are among the 38 tables in which the proof faults a stage or a backstop that the dropout ratio holds. None is among the 61 in which it faults only a curve's travel, though the directed sweeps above show that such faults exist.
That bound is loose. It takes each site's step at a bolted fault, applies it at every current, and joins it with the worst excess of the steady bound, which one state seldom gives at once.
It was not tightened. Old curves sit on the steady bound, so a smaller step would still refuse them, unless steps and excess were bounded together for each state. That is a new proof, and it would gain about 1 ms.

The price is one reloading of the relays that are blamed. It stops nothing meanwhile: all 143 old plans were still known by their grids, and could be followed by `plan --after` with a safe order, and amended where they had a site to remove.
A rollout *to* an old plan whose defaults fail is refused, so one that was made and not yet begun must be made again.

## Trials

Each proven grid got 3,000 faults, with sites that trip. `equipped` always has a machine, delta-wye services and a fuse. The trial imports nothing of the planner's, and a test keeps it so.

| Version | Family | First seed | Proven | Failed |
|---|---|---|---|---|
| Strict dropout | `equipped` | 530000 | 135 of 150 | 0 |
| First bound on steps | `equipped` | 531000 | 1,110 of 1,200 | 0 |
| The same | `equipped`, `grown`, `crowded`, `joined` | 550000 | 836 of 1,200 | 0 |
| Final | `equipped` | 560000 | 1,092 of 1,200 | 0 |
| Final, run again by another | `equipped` | 870000 | 313 of 350 | 0 |

**Tests.** `midfault_test.go` and `steps_test.go` in `testbed/trial`, and `grading/step_test.go`.
