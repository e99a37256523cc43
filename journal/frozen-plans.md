# The benchmark's plans are frozen

A line's time depends on its plan: how many relays move, and in how many waves. A change to the planner had already taken one line from six waves to three, and left a
storm with hardly a move. So a figure could change with no change to the coordinator.

| Option | Verdict |
|---|---|
| Build the planner of a fixed commit | Needs the history, which an archive of the source lacks, and 25 s on eight cores for each plan |
| Keep each plan's digest, and options that give the old plan | Keeps old planning rules alive only for the benchmark |
| Keep the plans | 15 files, 8 MB. Chosen |

`bench/plans` has them as 0c0f3fb made them. `TestEveryLineHasFrozenPlansThatFitItsGrids` fails if a generated grid changes, or a plan no longer opens.
Lines cut down with `-feeders` are for tuning, and are planned afresh.

## The first ones were wrong

From 60ba2454 on, the frozen plans were the planner's defaults: the scheme `independent`, and not every group. I had made them with `epochrelay plan SCENARIO`, which reads only the grid.
A second reader saw that two utilities' files were the same, byte for byte. It should have shown sooner, since a storm moved only 9 to 71 relays, which I put down to its being short.

So every full-size figure between that commit and this entry was taken on an easier plan than the manual said: those in [the figures after `serve`](figures-after-serve.md), [on 90 machines](larkspur-on-90-machines.md),
and the full-size runs of [an order](an-order-on-real-processes.md) and [a lone move](a-lone-move.md). The rival had the same plans, but a commit from before 60ba2454 had the harder ones.
The plans were made again with 0c0f3fb, and the test now compares each one's scheme with its line's.
