# A plan is rolled out with the agents stopped

## Problem

Nodes on different plans do not talk, and no table covers a pair with a relay on each. Loading real relays
takes hours, so the state in between must be safe for any length of time.

## Options

| Option | Cost |
|---|---|
| Through groups that are proven compatible | A table for each mixture, and nodes that speak two plans |
| A certified hold on every zone | One release in mid-rollout moves relays by a table that is no longer true. It needs the API |
| **Stop the agents** | Sites cannot rise for 13 s, once. It rests only on the fallback, which is promised anyway |

The first two were reasoned about and not built. With the third, the protocol needs no change.

## How often there is an order

Each row is 30 generated grids of two feeders, with the second plan made afresh for a higher peak load.

| Relays | More load | Ordered | No order for some pair or ring | New default not proven at the old load |
|---|---|---|---|---|
| 14 | 2% | 18 | 3 | 9 |
| 14 | 10% | 13 | 8 | 9 |
| 14 | 30% | 8 | 8 | 14 |
| 80 | 2% | 15 | 4 | 11 |
| 80 | 10% | 3 | 8 | 19 |
| 80 | 30% | 1 | 10 | 19 |

The guess was that a plan for more load would suit less, and that backups could always go first. But the
optimiser leaves no slack, and trades curves against pickups. A bridge would always exist for radial pairs:
primaries first, run the new elements beside the old; then, backups first, take the old away. It needs two
elements of each kind in a relay, which the model lacks.

## Planning for the rollout

Refusing most large plans left the engineer to edit settings by hand. Most refusals were spurious: the current
bounds are not monotone in the load by about an amp, and the optimiser leaves no slack. So `plan --after` adds the
running grid's duties to each default's needs, with the primaries' old defaults as well as their new. Backups can
then always go first in the normal topology. A transfer reverses some pairs, which can make a ring, so
`rollout begin` withholds a substation's transfers if it must.

Seeds 100 to 129, which the code was not tuned on. "Withheld" orders are among those counted.

| Relays | More load | Ordered, planned afresh | With `--after` | Transfers withheld | Mean operate time, adaptive and fixed |
|---|---|---|---|---|---|
| 14 | 2% | 23 | 30 | 0 | -0.01%, +0.05% |
| 14 | 10% | 19 | 30 | 3 | +0.01%, +0.06% |
| 14 | 30% | 15 | 30 | 2 | 0.00%, +0.03% |
| 80 | 2% | 6 | 30 | 6 | +0.10%, +0.27% |
| 80 | 10% | 0 | 30 | 15 | +0.07%, +0.25% |
| 80 | 30% | 1 | 30 | 18 | +0.16%, +0.48% |

The last column is the cost against the plan made afresh. In `sim`, with 24 relays, half as much load again
and `after = true`, 16 of grids 100 to 129 withheld transfers, and no promise was broken. Going on with those
transfers broke P1 on one grid (104), which the test uses. At first nine broke P4: a withdrawn transfer's node has
the next plan, so its zones cannot hear it, while the checker took the network for healthy. The history now shows
that time as a partition of that node.

Of the search's 400 grids, 318 change defaults, in up to seven waves. The rest keep theirs.

## What the search and the processes found

- **A zone could stay on its defaults for good after a rotation or a revocation**, in 1 of the first 200
  seeds of each. Its leader's last certificate had a signature under a retired key, so no relay that had yet to
  meet that leader would follow it, and nothing caused a new epoch. A leader now starts one when its keys change.
- The wait after stopping the agents was first 9 s, for the leases. Site gateways that restarted within their
  promise sat it out again, and relays were late to follow. It is now 15 s. A gateway killed in that time leaves
  its inverter limited for 14 s more, so each site is restarted only once it is free.

## The checks can fail

Twenty grids of 14 relays, each step taking 10 s:

| Blunder | Caught in |
|---|---|
| Agents left running | 20 |
| Keys replaced in one step | 7 |
| Waves in the wrong order | 0 |

A wrong order mostly miscoordinates a pair in a narrow band of current, which random faults seldom meet, even
though the checker tries each mixed pair on all faults of the run. The test uses a grid on which they do. So
the order rests on the proof, and a second test proves the whole grid afresh after each relay.
The audit sweeps the curves, and [catches more](audit-of-operations.md).
