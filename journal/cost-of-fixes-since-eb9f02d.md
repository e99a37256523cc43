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
