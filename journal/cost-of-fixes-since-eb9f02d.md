# What the fixes since eb9f02d cost

An earlier set of fixes made the main job five times slower, and nobody saw it. So these were timed in turn with eb9f02d, three times each, on one seed and 32 virtual EPYC cores.
The command was `go run ./bench -short -rivals 0 -only LINE`, with `-serve` for the first two rows. Each figure is a p99 in ms.

| Line | Commit | eb9f02d | With the fixes |
|---|---|---|---|
| `feeder`, under `serve` | 09f47b7 | 70, 73, 65 | 70, 59, 87 |
| `feeder-kill`, under `serve` | 09f47b7 | 121, 130, 117 | 116, 114, 152 |
| `feeder`, with a process each | be7b3b5 | 290, 329, 280 | 329, 305, 305 |

No cost shows above the noise. The runs of 87 and 152 had the busiest host, by a factor of three.
With a process each, two of the new runs had needless elections, 9 and 5, and the old had none. That is untraced. A whole run also took about 4 s longer, which is untraced too.

The fixes were timed together, and not one by one. A restart was not timed, though each node now syncs up to six files as it starts. Nor were slow relays, which now take side steps in a change of over 2.5 s.
The waits that the fixes add after failures are in the changelog.

## The second set of fixes

These were timed in the same way at ac71215, under `serve`.

| Line | eb9f02d | With the fixes |
|---|---|---|
| `feeder` | 70, 71, 69 | 78, 69, 62 |
| `feeder-kill` | 117, 109, 129 | 115, 118, 116 |
| `restoration` | 107, 109, 111 | 109, 108, 107 |

No cost shows on a move or a save. A whole run takes about 3 s longer and 11% more processor time, which is untraced. At 4ce6728, one run of `feeder-kill` gave 167.
The README's main job took 71.0 s at f706104, against 70.3 s, and sent 9% more datagrams, which was [a bug](bug-canvass-wakes-a-quiet-api.md). Restarts, and orders through the API, were not timed.

To save time in CI, the race detector now runs only a few cases of each sweep. All of them still run without it.

## The third set of fixes

These were timed in the same way at 69e3119, under `serve`.

| Line | eb9f02d | With the fixes |
|---|---|---|
| `feeder` | 80, 63, 76 | 72, 65, 69 |
| `feeder-kill` | 225, 118, 113 | 132, 126, 117 |

No cost shows on a move or a save. The two lines together now take 70 s against 61, and 17% more processor time, which is untraced. Small grids take about 15% longer to plan, for the bound on leading solar.
