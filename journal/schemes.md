# Four ways to adapt

The schemes differ only in the plan. Each was run with `sim` on 24 feeders (grid seed 201), with the events of
`scenarios/day.toml` and `scenarios/storm.toml`. The day has 1,906 faults, the same for each.
The runs were made before batteries below a primary counted in its excess, which cost `leases` 0.1 point on larger grids.

| Scheme | Day: clearing time | Gain | Group changes | Storm: least margin | Storm: energy held back |
|---|---|---|---|---|---|
| `fixed` | 372.1 ms | 0 | 0 | 0.304 s | 0.03% |
| `independent` | 363.0 ms | 2.4% | 747 | 0.301 s | 0.14% |
| `leases` | 351.3 ms | 5.6% | 828 | 0.301 s | 0.17% |
| `trust` | 351.3 ms | 5.6% | 828 | 0.301 s | 0 |

Each had all of its oracle's gain over the day, with at most 1.02 times its group changes.

Ordering more than doubles the gain. An independent backup must trail its primary's default, which covers the
transfers, so only the last relay of a trunk can drop the step that a transfer adds. With leases, three can.

Trusting reports gains no time over permits, since it uses the same table. We expected it to break the margin, and
it did not: none of 680 faults in the storm was exposed, nor any of 682 with 60 ms of delay each way. Sites move currents
by a few per cent, which is within the slack of the bounds and the factor of 1.2. That is luck and not a proof.
What it saves is energy: at 60 ms, permits held back 1.3% of the storm's. Transfers wait for their permits in every scheme.

`leases` has all the gain and keeps the promise. It was the default, until `independent` took its place.

`trust` is no longer offered. Its whole effect was to give every site `control = "report"`, which the grid can do site by
site, and where the choice can be seen. A plan that was made with it still runs, since nodes never read the scheme.
