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

## Machines

A machine is part of the network's matrix, so each relay is solved with the machines below it and the others each
on and off. Changing them relay by relay took over 60 s on the 9500-node feeder, and its refusal, with a step-by-step
search for an attainable reach, 6 min 41 s. With the work queued by set of machines, and that search a bisection, the refusal takes 6.5 s.

## Under a transfer

Sites count at nameplate, so each condition becomes "not while this transfer is permitted". Bounds with terms for each
topology would make a zone about three times larger, to gain a fraction of a per cent for the minutes that a transfer lasts.

The variants that lost here were trial edits, and were never committed.
