# Bounding currents over an envelope

The table is only as safe as its bounds, and a loose bound slows the fixed setting, which flatters the gain.
So there are two tests: a search of the true grid for a broken margin, and a check that each through-current
bound is near a current that really flows (the widest is 14.7% above it).

## Inverters' angles

Measured on 24 feeders, seed 7, in mean operate time:

| Solar and wind at | Transfers refused | Fixed | Adaptive |
|---|---|---|---|
| Any angle, added to load | 13 of 24 | 330 ms | 318 ms |
| Within 30 degrees of the pre-fault voltage | 0 | 352 ms | 321 ms |

Any angle needs no assumption, but adds every site's current to every pickup above it, and backups can then no
longer see the far end of a transferred section. The first row's fixed setting is faster only because it covers
fewer transfers. We took the cone. Export then opposes load, so the two add at most the larger of them to a
forward current; the chord of that maximum keeps the bound linear in the caps. Batteries keep any angle.

The cone also removes most of what solar sites could have been said to gain: their current is nearly at right angles
to a bolted fault's.

## Load

Treating loads as bounded injections would cover every open breaker at once, but by a hand estimate is 20% loose at a
feeder's head, so it was not built. We solve with no load and with peak load, and widen by 2%.

Load was first taken with no voltage drop. On the 8500-node feeder, whose regulators are tapped for peak load, that
gave a head pickup of 1,576 A for 520 A of load. Peak current divided by the sag at the relay gives 1,072 A.

## What the search found

A million faults on large generated grids found nothing. Then 1.2 million on 3,000 grids of random shapes found one:
a battery's reactive current turned the leading phase of a 61 ohm fault backwards at a primary, and its backup picked
up alone. We had bounded magnitudes and assumed the direction. With half the sites made batteries, 21 of 1,500 grids
showed it in 7.5 million faults. The batteries below a primary now count in the pair's excess, and the same search
finds none. The cost: on the large grids 7.6 transfers in 120 are refused, not 5.6, and 6 of those 1,500 have no plan.

Imported grids showed more:

- In `mv_oberrhein`, healthy cables picked up 977 times in 5,001 faults at one substation. Their capacitive residual
  current lies in the forward sector. It is now part of the standing current.
- On the 13- and 123-node feeders, unbalanced load opposed the residual of a weak ground fault, which went unseen.
  The imbalance is now subtracted.
- Letting any line open put the 8500-node head's ground pickup at 1,504 A, because one pole of a regulator's
  jumper counted as a switch. With whole switches only it is 656 A.

With grounded-wye loads, the generator's trunk ends fed back 200 to 300 A of residual in upstream ground faults,
more than a 20 ohm fault gives, and 3 of 8 transfers had no reverse ground setting. Its loads are now delta.
That was done to make transfers possible, but it also doubles the gain, so `docs/gain.md` gives both.

## Solving instead of summing

With cold load, links and grounded loads, sums of magnitudes left no plan for at least 8 of 120 mixed feeders, and none for
most long public ones. The search of the true grid stayed clean after each step below.

| Was | Now | Seen |
|---|---|---|
| Imbalance as a sum over phases, times 1.25 | Solved faults just behind the relay, with each branch open in turn | Loads between phases no longer count as residual |
| Batteries' turning added at every current, at every level | A second link, only up to √2 times the most leading current | An urban head at 1,248 A for 260 A of load |
| All export added to a forward pickup | At most 1.5 times load, or twice with support | 4,776 A on a 600 A feeder |
| Export projected on a machine's healthy-phase current | Added only until the sum leaves the forward sector | 221 A became 48 A, with 129 A to outwait |
| A machine's output at 30 degrees and 1.2 times rated | 10 degrees, and 1.05 | Rural feeders with 4 to 5 MVA at the end |

We guessed that the 110 A which each level adds to a ground pickup on the 8500-node feeder was caution too. It is
that feeder's own imbalance, 60 to 120 A, and one open lateral.

The same work found bounds that were too low. A feeder's head had no infeed from behind, since no line lies there. A
machine's healthy phases can look forward in a neighbour's ground fault. Its output was missing from the weakest
fault. Single-phase sites behind service transformers gave no residual. A ground fault counted as seen by its size,
although with an isolated star point it looks reverse. And the nearest fault is not the largest beyond a series capacitor.

## Machines

A machine is part of the network's matrix, so each relay is solved with the machines below it and the others each
on and off. Changing them relay by relay took over 60 s on the 9500-node feeder, and its refusal, with a step-by-step
search for an attainable reach, 6 min 41 s. With the work queued by set of machines, and that search a bisection, the refusal takes 6.5 s.

## Under a transfer

Sites count at nameplate, so each condition becomes "not while this transfer is permitted". Bounds with terms for each
topology would make a zone about three times larger, to gain a fraction of a per cent for the minutes that a transfer lasts.

The variants that lost here were trial edits, and were never committed.

## Grids that the generator does not make

Variations on generated feeders had gone quiet: 3,000 of them gave two findings, both in islands. They share one skeleton, so
we grew feeders at random from the parts that public models have. About one proven grid in 300 then failed.

| Cause | Fix | Option not taken |
|---|---|---|
| Behind an open wye the residual is twice the phase current, and a ground element was graded only against a phase element | It trails that link itself | Doing so for every service: more solves, and no case needs it |
| Behind a delta, a weak source raises the residual's share | The ratio is solved with both sources | |
| An open branch's residual was carried through a regulator at nominal ratio | Each unit's tap | |
| A grounding bank feeds twice as much without the capacitor beside it | Solved without, for the residual | For phase currents too: a 123-node model lost its plan |
| Export between two phases lies 30 or 60 degrees from their voltages, and looked forward | Such a site takes any angle | |
| A site behind a delta turned a fault's smaller phase current reverse | 15 degrees of slack behind banks | Everywhere: it was built, and changed no setting of 24 mixed feeders, but a relay of the uniform utility lost every fast group. It was taken out, which [bared a gap between samples](bug-export-peaks-between-samples.md) |
| Unequal taps drive a residual through a grounded machine | Imbalance is solved with those running too | |
| They also give a fault between phases a residual, which tripped a reverse element | Faults beyond each such regulator are solved | |

We guessed that 3,000 faults on a grid would miss the rare corners. But 80,000 on each of 263 grids found nothing more, so more grids
is the better use of the time. One finding was the trial's own: a relay that would trip after 10 s, in an island whose battery trips in 1 s.

## Rural feeders with a large machine

The seeds that we reported on all had plans, but 4 of seeds 0 to 11 did not. Each had a rural feeder with 4 to 5 MVA, whose backup had
to see about 260 A by the bound, 380 A in truth, and stay quiet up to about 280 A for faults behind service transformers.

| Step | Without a plan |
|---|---|
| Before | 4 of seeds 0 to 11 |
| Such feeders solved closely, as restorations are | 1 of those 4 |
| The mean of two faulted phases, since export takes from one what it adds to the other | 0 of those 4; 9 of seeds 0 to 99 |
| Support never absorbs in a sag; output cancels active current before it turns a service's fault | 1 of seeds 0 to 99; 6 of seeds 500 to 699 |
| Three weightings of that mean | 4 of those 6 |
| Solar leading by 10 degrees, not 30, in weak faults. A trial edit, not kept | No fewer |

Of the 95 A still between bound and truth on two of those, 30 A is the inverters' 30 degrees, and 23 A is peak load everywhere but
below the relay. The pickup has 47 A for a machine's 10 degrees, and 80 to 130 A for what it absorbs at no output while the busbar's
other sites export. The trial could not object to narrower angles, since the solver's sites keep theirs exactly. Real ones do not, so we kept them.

## Trials of finished plans

### The mixed utility

120 feeders, 4,800 relays and 1,300 sites, with default options, at commit f80fad8, on a seed that nothing was tuned to. Nothing that is proven failed in 1,000,110 faults on lines,
430,945 of them in or on the way to a mode, nor in 286,259 behind service transformers. 2,453,788 pairs of groups were tried, and the least margin was 300.2 ms, net of blind time.

    go test ./internal/testbed/trial -run '^$' -bench 'MillionFaults/mixed=true/seed=3701$' -benchtime 1x -timeout 2h -v -first 3701

### Small grids

Bounds fail on unusual equipment sooner than on many faults. So 250 grids of each of four families were planned at commit 77b3900, before settings had headroom, and each that was
proven got 3,000 faults. None failed.

| Family | Is | Proven |
|---|---|---|
| `varied` | One to four generated feeders, with up to three of: capacitors, machines, banks, fuses, cables and the like | 216 |
| `grown` | Random trees with regulators, step-down banks, open wyes, switches, laterals of one or two phases, and every kind of site and relay | 157 |
| `crowded` | The same, with three times as many capacitors, grounding banks and sites | 130 |
| `switched` | Those again, with a control on every capacitor | 129 |

    go test ./internal/testbed/trial -run '^$' -bench SmallGrids -benchtime 1x -timeout 2h -first 310000 -grids 250

Of 1,200 `equipped` grids, 1,092 were proven, and none of those failed in 3,000 faults with sites that trip in mid-fault.

    go test ./internal/testbed/trial -run '^$' -bench SmallGrids/equipped -benchtime 1x -timeout 2h -first 560000 -grids 1200

Their relays are placed at random, which is why many have no plan. A clean search does not make the bounds exact: it puts the share of such
proven grids that 3,000 faults would break under about 1 in 210, with 95% confidence. Each cause found so far is kept as a test, here or in
`internal/planning/planner/testdata/corners`.

### Sweeps and spoiled plans

    go test ./internal/testbed/trial -run 'LargeSiteTrips|ExportHidesNo|TrueSteps' -swept 300

At full size, one recloser in each of the mixed utility's 20 groups of tied substations was made 20 ms quicker. A million faults showed all 20.

    go test ./internal/testbed/trial -run '^$' -bench Spoiled -benchtime 1x -timeout 2h -first 1501
