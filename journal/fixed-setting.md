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

## Measured again at febebc6

`docs/gain.md` has these figures, from the first two seeds of each benchmark. Its ranges are narrower than those below mostly because there are fewer seeds.
On the plain utility, the default scheme took 387.9 and 379.9 ms, `leases` 370.0 and 364.1, and `selective` 356.6 and 351.7. The default scheme was not measured on the mixed utility.

`BenchmarkModes` crashed at that commit, on a tie of which only one feeder has a restoration for a fire day. It now leaves those modes out, and was run with that change.
Its second plan, at 5 Ω, was skipped to save time.

We expected the runs to take under 70 processor-minutes, and they took 105. One seed of `BenchmarkFixed` on the mixed utility takes 20.

## The full results

In normal running, "the plan" below is that of the scheme `leases`, which is no longer `plan`'s default. On the plain utility of seed 2901, at c7d43bfa,
`BenchmarkGain` gives it a mean of 370.0 ms, and the default, `independent`, 387.9 ms.

| | Is |
|---|---|
| `fixed` | The best one setting for all of a feeder's topologies: normal running, each permitted transfer and each island. It keeps every margin, trips on no load, and has every freedom that a mode has. Any relay, or one direction of it, may be left not tripping, and no backup is asked for |
| `selective` | The same, but in normal running every relay trips, with the plan's own room between stages and for inrush. A fault then costs the same customers as under the plan |

Among such settings each misses the fewest faults, and then has the least mean time in normal running. Both pass the proof of margins, load, inrush and
transformer fuses that modes pass, and keep to the planner's least delay and steps. Neither changes group, so neither allows for a blind time.
A relay that does not lead an island's battery by the margin counts as missing the fault.

They come from a local search that estimates misses from the proof's bounds, and are not proven to be the best. A second search, on five small utilities
of each kind, lowered the mean of `fixed` by 0.3% at most, and that of `selective` by 0.1 to 1.0%. So a gain over `selective` is too high by up to about one point, and could be by more.
The plain utility's `fixed` is at the floor of the least delay and the breaker. Conductors' damage curves are not applied to them.

### In normal running

These are utilities from each generator, of 120 feeders, 4,800 relays and 1,300 sites: the plain on seeds 2901 to 2905, and the mixed on 2901 to 2904. Faults are solved on the true grid over a clear day:
even along the lines, 70% to ground, with resistances even up to the grid's. Times include a 60 ms breaker, and the plan's groups are an instant oracle's. A gain is over the faults that neither side misses.
That oracle also counts an inverter that is off as staying off, where a deployment allows for its lowest band. So a deployment may gain less.

    go test ./internal/testbed/trial -run none -bench Fixed -benchtime 1x -timeout 0 -first 2901

| Mixed utility, commit f361695 | The plan | `fixed` | `selective` |
|---|---|---|---|
| Mean clearing time, ms | 320 to 327 | 161 to 165 | 324 to 334 |
| The plan's gain | | -95 to -101% | 1.3 to 2.6% |
| Customers lost in a fault | 17% | 32 to 39% | 17% |
| Faults missed in normal running | None | None | 0 to 0.3% |
| In a restoration | None | 0.01 to 0.04% | 0.1 to 0.5% |
| In an island | None | None | 4 to 7% |

| Plain utility, commit f361695 | The plan | `fixed` | `selective` |
|---|---|---|---|
| Mean clearing time, ms | 362 to 370 | 90 | 349 to 357 |
| The plan's gain | | -302 to -312% | -3.4 to -3.8% |
| Customers lost in a fault | 15 to 16% | About 100% | 15 to 16% |
| Faults missed in normal running | None | None | None |
| In a transfer | | None | None |

On the plain utility `fixed` is nearly always the head alone. The same command searches 96,000 faults for each setting and seed, in every topology, for a broken margin or a trip on load. It found none.

The saving that `plan` prints is only that of the leased groups over the plan's own defaults. With `--compare` it prints the time of `selective` too, unless a fuse has a band. No fixed setting is sought for such a feeder.
The plan does not start from `selective`, which gives up the reach of backups, conductors' damage curves, the time to change group, headroom, and the tripping of every relay under a transfer.

### Fast trips

These are for the mixed and the fused utility with 120 feeders, on seeds 7501 to 7503, at commit f361695. Each of the 36 feeders with fire risk meets 300 faults on the true grid.
They are spread evenly along its lines and up to the grid's resistances, and six in ten are from one phase to ground. A time is that of the first device to operate, plus 60 ms for the breaker.
A feeder with no fast trip would count as a miss. A search of 200,000 more faults on each seed found no broken proof.

    go test ./internal/testbed/trial -run none -bench FastTrips -benchtime 1x -timeout 0 -first 7501

| | Mixed, to 10 Ω | Fused, to 5 Ω |
|---|---|---|
| Feeders with no fast trip, of 108 | None | None |
| Mean clearing time, ms | 139 to 143 | 114 to 115 |
| The same on normal's defaults | 312 to 326 | 175 to 186 |
| Mean in fast trip with ground faults up to 40 Ω, ms | 139 to 143 | 195 to 203 |
| Longest, s | 0.40 | 0.40 |
| Customers lost in a fault | 24 to 26% | 24 to 28% |
| Proven to see ground faults to 40 Ω | All | All |
| The head trips alone | None | 9 |
| In three waves or fewer | 107 | 108 |
| Most waves | 6 | 3 |

A faint fault melts a link slowly, so it waits for the relay. A feeder with only a few fused laterals more often has its head trip alone, and then loses all of its customers in any fault.

### Islands and restorations

These are for the mixed utility with 120 feeders, on seeds 2901 to 2903, at commit f361695. Each mode of each feeder meets 300 faults on the true grid.
Times include the breaker's 60 ms, and a fault is missed if its relay takes over 2 s. A search of 200,000 more faults on each seed found no broken proof.

    go test ./internal/testbed/trial -run none -bench 'Modes$/seed=290[123]' -benchtime 1x -timeout 0 -first 2901

| | Island | Restoration |
|---|---|---|
| Mean clearing time, ms | 321 to 386 | 340 to 351 |
| Longest, s | 1.06 | 2.05 |
| Customers lost in a fault | 24 to 29% | 20 to 21% |
| Missed | None | None |
| Missed by normal's defaults | 7 to 11% | 8 to 9% |
| Relays that the median change moves in a zone | 39 or 40 | 39 |
| Most waves | 4 | 6 |
| Modes of a zone with no unbacked relay | 100% | 53 to 59% |
| Faults that the next tripping relay, if there is one, does not clear within `backup_s` | None | Up to 0.05% |

Gain compares the plan with the best fixed settings, and has what those miss. `fixed` misses nothing in an island, since it leaves more to the battery. That is slower: 528 ms against the
mode's 342, over the 123 faults of `sim islands` with both seeds set to 2901 (commit 060ba63).

### What limits them

| | | Why |
|---|---|---|
| Restorations proven at 10 Ω | 93 to 96% | Two feeders' load takes so much of a far ground fault's current that the relays cannot trail a 25K link within 2 s |
| The same at 5 Ω | 95 to 98% | A far phase fault is proven to give less than the load and service faults that any relay before it must ride through. That alone limits them to 95 to 98% |
