# The fixed setting

## The problem

The gain was stated as 11% for the mixed utility and 16% for tied feeders. The setting that it was measured against had to keep the tie's recloser and
the back-fed ones tripping, which our own restorations need not. A trial that let those rest cut the gain to about 5%, and the misses from 216 of 4,728 to none.

`fixed` is now defined with every freedom that a mode has. We expected 5% to stand. It did not: nothing in that definition stops a fixed setting from resting
spurs and reclosers in normal running too, and each relay taken out of a chain saves 0.3 s.

| Option | Mixed utility, ms (the plan: 325) | |
|---|---|---|
| Rest only the tie and back-fed relays | 343 | Anyone could improve on it by resting a spur |
| The definition as written | About 165 | It loses over twice the customers in a fault |
| Every relay trips in normal, and any may rest elsewhere | About 338 | What adapting gains, like for like |

We kept the definition, and added the third as `selective`. Each gain is printed beside the customers lost.

## The search

The ladders' optimiser takes a study in which it is given who trips. A choice of who trips needs hundreds of tries, so `planner/fixed` has a local
search of its own over the single-group fitter. It remembers each design, so that a move fits only the relays above it.

| Tried, on 24 or 32 mixed feeders | Result |
|---|---|
| Misses strictly first, by the proof's bounds | A trace of estimated misses moved the mean by a third. A miss now costs 100 s |
| A miss costs 10 s | 153 ms in place of 187, and 13 true misses in 52,800 in place of none |
| Real faults taken to give 1, 1.2 and 1.35 times their bound | 177, 170 and 158 ms, and on another seed 180, 171 and 158. Only the last had true misses: 12 and 43. We took 1.2 |
| Annealing, 2,000 and 8,000 steps | Under 3% of the mean, for up to four times the work. It did not find better sets of trunk relays |
| Changing a trunk relay, and tuning the rest as they are | Next to nothing |
| Changing a trunk relay, and choosing the laterals afresh | 187 to 177 ms. Kept |

The true grid found one wrong setting: a recloser outwaited a neighbour's fault for the island's limit of 0.7 s and a margin, but that fault was left to the battery, which took 1 s.

An island's battery is no relay, and a relay that cannot lead it is counted as missing the fault. As a margin to be kept, it would have favoured blind relays over late ones.

## A second search

This one annealed the settings themselves: any pickup, curve, adder and stages, each lowered by bisection until a need bound it, and which relays rest.
It made 100 moves for each direction of a relay, from the first search's result, with no more estimated misses. `Prove` passed every result, and the true grid showed no broken margin.

| Fall in the mean on the true grid, %, by seed | 7101 | 7102 | 7103 | 7104 | 7105 |
|---|---|---|---|---|---|
| Mixed, 8 feeders: `fixed` | 0.08 | 0.18 | 0.31 | 0.14 | -0.71 |
| The same, 50 times as hot, with twice the moves and half of them rests | -0.01 | 0.22 | 0.31 | 0.03 | 0.11 |
| `selective`, at first | 2.91 | 0.96 | 0.28 | 0.10 | 0.66 |
| `selective`, now | 0.68 | 0.96 | 0.28 | 0.10 | 0.19 |
| Plain, 4 feeders: `fixed` | 0 | 0 | 0 | 0 | 0 |
| `selective` | 0.72 | 0.85 | 0.62 | 0.61 | 0.77 |

The 2.9% was one back-fed recloser that should have rested. Trying all 64 sets of rests with the trunk tuned did not find it: the laterals must be tuned too, and now are.
The rest is mostly pickups. Six more of those for each element gained about 0.2%. The annealing takes several times as long as the first search, and was not kept.

## Why `plan` leaves it out

Chains in which any relay may rest cost about as much as the whole plan, and the two searches several times more. Sharing the modes' chains would have changed
their bounds, and so the plans. No node uses the result. So `plan` does it only with `--compare`, and `sim` and `run` when there are faults to measure.

A plan without `compared` prints no gain. That also covers older plans, whose `baseline` is the weak one.

## Why leases gain so little

These are from the first versions, against the plan's own defaults, on the plain utility. `BenchmarkGain` and `BenchmarkCeiling` give them again.

| Gain in operate time | With ties | Without |
|---|---|---|
| The plan | 7.9% | 0.19% |
| A group designed for each moment | 7.9% | 0.20% |
| The same, with ordered chains of any length | 9.6% | 0.30% |
| Ideal relays, adaptive against their default | 9.2% | 1.5% |

Half of that rested on loads in delta. Nearly all came from the defaults' having to trail the back-fed reclosers of a transfer, which a fixed setting need not.
