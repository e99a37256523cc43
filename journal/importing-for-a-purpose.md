# An import lists its obstacles, and fits relays to their purpose

**Problem.** Of 53 public models, 33 had a proven plan and 27 a fast trip on every feeder. Most failures were at import, where one odd record stopped everything.
`import` fitted relays to normal running alone, with CTs for 5 A relays, and did not say so.

## Obstacles

An obstacle shows at one of five stages, from parsing to the solved voltages, and each stage needs the one before to succeed.
We could have taught each stage to work on a broken grid. Instead, a failed import runs again without what it has just offered to leave out, for up to ten rounds.
That costs nothing when a model is sound, works for every format, and checks that the flag which it prints will do.

Sources, line codes and pandapower's switches cannot be left out. Without them, OpenDSS's defaults would apply, or an open line would close.

| Equipment | Becomes | Checked against |
|---|---|---|
| A single-phase source | One phase of a source on a bus of its own | `VSource.pas`, and by hand |
| A double circuit | Two lines. Coupling between them must be left out by name | By hand |
| `VCCS` | An inverter. If a curve limits it, `--inverter-limit` is needed | `vccs.pas` |
| A tap at the star point | The same ratio, with that arm's ohms unchanged | `build_branch.py`, and a current recorded from pandapower 3.5.6 |
| pandapower's fuses and relays | Tables and settings. A single curve is the mean of a band | `fuse.py` and `ocrelay.py`. No file that pandapower saved was at hand |
| CYME's units by phase, and centre taps | A unit for each phase, with one whole secondary coil | Both of NREL's converters. No real export with either was found |

We first raised the limit on a script's line from 1 to 32 MiB. A line of 16 million values then took 26 s and 7.8 GB, so the limit is now 2 million values.
A heading with a space had refused a sound meter's file. It could also vouch for a row with a decimal comma, which was then misread, so headings are now counted by their commas.

A model that scales its loads down is also proven at their stated power. If the network collapses under that, it was connected load, and the grid now leaves it out by name.

## Fast trips

We expected that fewer relays were the cure, since four had done well in a trial. But the planner knew the trunk by the head's conductor, which changes early on real feeders, so it let the wrong relays trip.
It now also starts from the head, and adds each relay whose faults no earlier one sees. EPRI's circuit 5 went from 0.96 to 0.34 s, with all of its 15 relays.

These are 70 random rural feeders of 3 to 7 sections, of which 66 have a plan. Quick is at most 0.44 s before the breaker's time.

| | A fast trip | A quick one |
|---|---|---|
| Before | 60 | 43 |
| With relays chosen by reach | 64 | 49 |
| And with `--fire-risk` | 66 | 59 |

`--fire-risk` took relays from 10 of them, and resistance from 8.

Of 15 grounded public models, 11 had a quick fast trip, and 12 have now. Circuit 24 had none, and has one of 0.65 s. J1 with solar stays at 0.96 s.
The 8500-node feeder has none. Its plan could not even be written with fire risk, since a mode's coarser bounds made normal's time infinite. We tuned on these models, so they measure no goal.

| Tried | Result |
|---|---|
| A hard bound of 8 relays | Circuit 5 took 0.65 s, and the other three hard models lost their plans. So the bound is only where the fitting starts |
| A hard bound of 2 | Both of the hardest small feeders were quick, but each lost a backup. No attempt may now have more line without one |
| Keeping whichever attempt is fastest | It gave up 3.8 Ω for 1.14 Ω, to go from 0.96 to 0.65 s. An attempt must now gain a fast trip, or make one quick |

The cost is time, since each attempt is a whole import and a plan. Twelve of the 15 take under 10 s, and the other three 4 to 8 minutes, three at a time on four shared cores.

## Types and settings

With the manual's own relay type, 2 of the 12 quicker models kept their plan. With `--relay-type`, all 12 have one, and so do the three slow ones. J1's is only for bolted faults.

A model's settings go into the grid as text, which no proof reads. As settings they would have needed curves, checks and a place in every digest, only to be printed.

Tests: `TestOneRunListsEveryObstacleOfAScript`, `TestAStatedLoadThatTheNetworkCannotCarryIsNamedAndLeftOut`, `TestAFastTripLetsTheRelaysTripThatItsReachNeeds`, `TestAnImportForFireRiskSaysWhatItsFastTripCosts`, `TestRelaysAndCTsAreFittedToTheirType`, `TestTheStudySetsTheSettingsInServiceBesideThePlans`.

## What is left

[A later entry](fresh-public-models.md) has since done the settings in service, imperial CYME, some of the speed, and the count.

- **The planner does not start from the settings in service.** It replaces them, or with `--keep-settings` leaves the relay no other group. It should keep each as the default where that is proven. A list of relays cannot give them yet.
- **No CIM reader, and no imperial CYME.** Nor does CYME's reader take open-delta banks, centre taps opposite a delta, single units between phases, delta regulators, or voltages to neutral.
- **Still refused:** coupled circuits, phase-shifting taps, boosters in closed delta, and sources with their own negative sequence.
- **Speed.** Attempts share no work. On the largest feeders, the one from four relays takes a minute or more and finds no plan.
- **The hard fast trips.** Normal only just reaches there, and a mode's bounds are coarser than normal's: 434 A against 440 A on the 8500-node feeder. `Scope.Closely` may close that gap.
- **The count on 40 fresh models** has not been made, and `docs/import.md` still gives the earlier counts.

We used dss-extensions/electricdss-tst at 3b20839, and the CYME exports of NREL/ditto at 9a5cb71. The 15 are its IEEE 13-, 34-, 123- and 8500-node and European feeders, EPRI's circuits 5, 7, 24, J1, K1 and M1,
`DG_Prot_Fdr`, `RedeTeste13Barras`, and CYME's 13- and 123-node feeders.
[An earlier entry](public-feeders.md) lists more: pnnl/i2x, openEDI/oedisi-ieee123, dpinney/omf, NREL/disco and NREL-Distribution-Suites/ditto. For CIM, look first in GRIDAPPSD/CIMHub, which we did not open.
