# A profile-guided build: tried, and left out

**The problem.** The agents' profile is flat, so no one function is worth mending. Go can inline and lay out code by a profile, which usually suits such a program.

**The try.** The nodes of 81497b17 were profiled in `feeder`, `mass-trip` and `roomy-storm`, with 30 feeders under `serve`. That gave 67 s of samples, for `go build -pgo`.
Both builds then played a slice of [target A](where-the-time-goes.md) in `sim`, which the profile had not seen: 120 feeders and 500 changes a second, for 12 s. They ran side by side on two cores each, and swapped cores each round. The machine was busy.

| Build | User time in three rounds, s |
|---|---|
| Plain | 53.7, 52.2, 55.1 |
| Guided | 56.4, 55.8, 54.2 |

**It gained nothing there.** The likely cause is that the time goes on fetching each node's state from memory, and not on calls. The machine has no counters that could show that.
`sim` also runs the checker and no sockets, so a gain of a few percent on real processes is not ruled out.
It would cost three minutes of processor time for each program that is built, and a binary file in the source that goes stale. So it was not taken.
