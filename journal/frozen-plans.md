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
