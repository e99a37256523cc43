# Public feeders get their answer in time

**Problem.** Only 8 of 23 public models were proven with default flags. Two printed nothing for five minutes, and one refusal took 7.9 GB.
Nearly all of `import` and of a refusal is bounding the network again and again, so we profiled one such try.

| Change | Effect |
|---|---|
| Eliminate every other bus of long runs, and take a site's gain from two paths of the factors instead of a field for each site. These were measured together | One try of the 8500-node feeder went from 13.8 to 2.3 s, and of one with 1,854 inverters from 25 to 1.6 s, on a machine whose load differed. Their gaps stayed the same |
| Put faults all along a loop's own lines, and not along its whole section | Three sections with a loop had 4,364 of the 9500-node feeder's 5,300 faults. A try went from over 161 s of processor time, unfinished, to 69 s |
| A remedy keeps no study of what it has tried, and each search has a limit in counted work | The most memory is now 1.2 GB |
| Count a single-phase inverter only on its own phase | Rooftop solar had counted on all three. On the feeder with 1,854 inverters, non-directional relays went from 42 gaps to 22 |
| Propose relays without direction where such inverters blur it | With the last change, the 123-node feeder with solar reaches 0.42 ohm, where it reached 0.03 |
| Fit the relays even if one of the model's links is wrong | One remedy went from five changes to two |
| [Bands for large fuses](fuse-bands.md) | Three fused feeders are proven |

**Not built: a trip time that ends a site's infeed.** The margin is promised at the currents of inception, so no later trip lowers a pickup. The gaps that we traced came from pickups.
A faint fault need not trip an inverter either, so such a proof could be false.

**Wrong guesses.** We took the 9500-node feeder's time to lie in its nine machines, and most of it lay in three loops. A greedy remedy would not enlarge a link that blows on load, since that opens a gap elsewhere; such a failure now outweighs a gap.
More tries made the importer lose J1 with solar. It lowered only the resistance that its very last try missed, and must look at the last two.

## Results

Of the 31 feeders that `import` read, 24 are proven as imported and 3 more after at most five changes that remove no fuse. That is 87%, and the goal was 90%.
Four more were refused by `import` then, and are not counted: two in CYME's format, one with a source's voltage that is not one number, and one whose lines name a node twice.
The results for `isource`, J1 with solar and the remedy of `smartds-oedi` are from slightly later builds than the rest. Flags are the defaults, but the two Oberrhein models need four for data that they lack. `import` lowers the resistances where it must.
These are single runs on four threads of a crowded machine, so only processor time is given. Much of `import` uses one core, so the two slowest may take over two minutes on four idle ones.

| Feeder | Result, between phases and to ground | `import`, s | `plan`, s | Most MB |
|---|---|---|---|---|
| ieee13 | Proven to 0.7 and 0.7 ohm | 0 | 0 | 25 |
| ieee34 | Proven to 2 and 5.73 ohm | 0 | 0 | 24 |
| ieee37 | After 1 change: a grounding bank, since it is ungrounded | 15 | 4 | 44 |
| ieee123 | Proven to 0.72 and 0.72 ohm | 0 | 0 | 26 |
| ieee123pv | Proven to 0.42 and 0.42 ohm | 55 | 5 | 52 |
| ieee8500 | Proven to 2 and 2.33 ohm | 86 | 17 | 704 |
| ieee8500fused | Refused. Its small links blow on load, and do not grade with each other: 59 failures | 25 | 120 | 971 |
| ieee9500 | Refused. Rooftop solar blurs the ground elements of relays that have machines beyond them, and thin wires are damaged. One try takes too long for any remedy | 36 | 80 | 1,228 |
| ieee9500i2x | Refused. Its own relays do not see their far faults. One try takes too long for any remedy | 31 | 49 | 602 |
| ckt5 | Proven to 2 and 3.37 ohm | 2 | 1 | 76 |
| ckt7 | Proven to 2 and 4.16 ohm | 2 | 1 | 61 |
| ckt24 | Proven to 2 and 7.03 ohm | 12 | 1 | 152 |
| j1 | Proven to 2 and 3.7 ohm | 63 | 7 | 398 |
| j1pv | Proven to 0.48 and 0.88 ohm | 83 | 2 | 422 |
| k1 | Proven to 2 and 3.77 ohm | 0 | 0 | 44 |
| m1 | Proven to 1.61 and 1.61 ohm | 1 | 1 | 104 |
| iowa240 | Proven to 2 and 20 ohm | 1 | 1 | 35 |
| iowa240dwp | Proven to 2 and 15.67 ohm | 7 | 2 | 70 |
| nreca1824 | Refused. As imported, a far phase fault gives its breaker 86 A, against a pickup of 1,404 A | 262 | 29 | 181 |
| smartds-oedi | After 5 changes: two links that blow on cold load, two more relays, and one of those without direction. It has 1,854 inverters | 142 | 148 | 1,091 |
| smartds-p1u | Proven to 2 and 20 ohm | 0 | 0 | 28 |
| smartds-p12u | Proven to 2 and 20 ohm, with bands | 0 | 1 | 37 |
| smartds-p1r | Proven to 2 and 8.22 ohm, with bands | 1 | 1 | 54 |
| smartds-p7u | Proven to 2 and 7.34 ohm, with bands | 1 | 2 | 77 |
| smartds-p4u | Proven to 1.23 and 1.23 ohm | 0 | 0 | 32 |
| smartds-sfo | Proven to 2 and 5.19 ohm | 1 | 1 | 72 |
| brazil13 | Proven to 0.38 and 0.38 ohm | 0 | 0 | 24 |
| isource | Proven to 1 and 1 ohm | 0 | 0 | 25 |
| hca | After 2 changes: two links that blow on cold load | 0 | 1 | 35 |
| oberrhein | Proven to 2 and 20 ohm | 0 | 0 | 34 |
| oberrhein-subs | Proven to 2 and 20 ohm | 0 | 0 | 40 |

## Checks on the true grid

Each family had 150 new seeds from 930,000, and each proven grid 3,000 faults. None failed. Proven were 105 `grown`, 84 `switched`, 63 `linked`, 127 `banked`, 136 `equipped`, 86 `roofed`, 136 `varied` and 114 `joined`.
Before headroom was added, 116 `linked` and 156 `roofed` grids had passed too. `crowded`, `tuned`, `uneven` and `shifted` were not swept.

**Tests.** `TestALongLineHasShortPathsThatGiveItsInverse`, `TestAnUngroundedNetworkIsOfferedABankUnlessTheWorkRunsOut`, `TestFeedersWithRooftopSolarHoldOnTheTrueGrid` and `TestRooftopSolarLeavesRelaysTheirReach`.

## Conceding on the largest

**Problem.** The 9500-node feeder was refused, and we had put that down to its solar. One try by hand, at 0.5 ohm, 3 s and no backups, had a plan. The importer never got there, since a try takes 7 s and it took one step at a time.
And nreca1824's import took 267 s of processor time to find nothing.

The search now stops at 80 s of counted work. It then tries eight sets of limits side by side, with no shunt switched, and confirms the highest that passes.

| Tried | Result, on four cores |
|---|---|
| That alone | The 9500-node feeder is proven to 1.61 ohm, in 109 s and 1.35 GB. A later build took 126 s |
| No direction on any relay | Worse: 8 gaps at 0.5 ohm, where there were none |
| Relays placed as for a model with none, for the variant with its own reclosers | Its gaps at 0.5 ohm went from 5 to 1 |
| The usual way of adding a relay at a gap | It crept along the trunk by one line a try, since it takes infeed to scale every fault |
| A relay where the load has fallen by more than the gap is short | That variant's faults are all cleared. It is still refused for damage to wires, which we do not leave out where a model has its own relays |
| No adding of relays in a search of only four tries | 109 s again |

nreca1824 is refused in 82 s. Three rounds of added relays left it gaps even for bolted faults. A grounding bank is now offered behind a transformer too, which gives the 4-node feeder its remedy.
One of the 36 files that we had is no feeder: its master has no lines, and a program fills it in. The next section has the results for the other 35.

Tests: `TestASearchThatWouldTakeTooLongConcedesWhatItMustButNoLimitOfTheUsers`, `TestADeltaSecondaryIsOfferedAGroundingBank`.

## All 35 models

Of 35 public medium-voltage models, some of them variants of one feeder, 27 are proven as imported, and 4 more after at most five changes that `plan` lists and that remove no fuse.
That is 89%. Flags are the defaults, but for `mv_oberrhein`'s missing data. Times are single runs of `import` and `plan` together, on four cores of an AMD EPYC whose other cores were busy.

| Feeder | Proven to ohms (phase, ground) | Seconds | Most MB |
|---|---|---|---|
| IEEE 13-node, from OpenDSS and from CYME | 0.7, 0.7 | Under 1 | 25 |
| IEEE 123-node, from both | 0.72, 0.72 | Under 1 | 28 |
| The same with solar | 0.42, 0.42 | 26 | 49 |
| IEEE 34-node | 2, 5.73 | Under 1 | 26 |
| IEEE 8500-node | 2, 2.33, in 3 s | 45 | 780 |
| IEEE 9500-node | 1.61, 1.61, in 3 s. Of its 71 relays 34 have no backup, and damage to its wires is left out | 109 | 1,331 |
| EPRI ckt5, ckt7, K1, M1 | 2, 3.37; 2, 4.16; 2, 3.77; 1.61, 1.61 | 2 | 86 |
| EPRI ckt24 | 2, 7.03. Damage to its wires is left out | 20 | 132 |
| EPRI J1, and with its solar | 2, 3.7, in 3 s; 0.48, 0.88 | 30, 41 | 425 |
| Iowa 240-node, and with its solar | 2, 20; 2, 15.67 | 1, 8 | 54 |
| Six of SMART-DS | From 1.23, 1.23 to 2, 20 | 2 | 81 |
| Two of OpenDSS's examples | 0.38, 0.38; 1, 1 | Under 1 | 25 |
| `mv_oberrhein` at 1,000 MVA, and with its substations | 2, 20 | Under 1 | 34 |

| Feeder | Changes that it needs | Seconds | Most MB |
|---|---|---|---|
| IEEE 37-node | A grounding bank | 9 | 36 |
| IEEE 4-node from CYME | A grounding bank on its delta secondary, and one `no_backup` | Under 1 | 25 |
| i2x's radial feeder | Two larger links | Under 1 | 32 |
| SMART-DS with 1,854 inverters | Two larger links, two more relays, and one of those without direction | 107 | 1,200 |

| Refused | Cause | Seconds | Most MB |
|---|---|---|---|
| IEEE 9500-node with its own reclosers | With 36 more relays its faults are cleared to 0.92 ohm, but not before its thinnest wires are damaged | 114 | 1,288 |
| IEEE 8500-node with fuses | All 30 links are 10T, and some carry 70 A. Its one breaker cannot see far faults | 52 | 871 |
| NRECA 1824-node | It has over twice as much generation as load. Its breaker must pick up at 1,404 A, and is proven to see only 86 A of a far fault. No places were found for more relays that would do | 82 | 187 |
| Lehigh microgrids | Two lines name a node twice, so `import` refuses it. Once mended, its trunk lies on a loop | 1 | 64 |

Of the radial, grounded scripts in dss-extensions/electricdss-tst at 3b20839, these fell short at commit 431f67e:

| Not proven | Scripts | Cause |
|---|---|---|
| `IndMachTest`, `InductionMachine` | 3 | A 20 ohm fault gives 300 A, and the reclosers must wait up to 900 A for the model's 65T link |
| `Run_RecloserSiting` | 2 | The model's 10T links melt under load |
| `Run_8500Node_GFMDaily`, and with less solar | 2 | Its grounding banks feed faults behind the relays before them, which puts their pickups above the weakest faults |
| `IEEE13_CDPSM` | 2 | Proven only to 0.42 ohm, for 0.7. Its ideal source and unequal taps give 2 kA of residual in a phase fault, and the bounds do not trust its direction |
| `CapacitorConfigs`, `ReactorConfigs` | 2 | Refused, for equipment rated at a thirtieth of its bus's voltage |

An ungrounded feeder, such as the IEEE 37-node, has no plan: a ground fault on it draws 2 A.

This takes the IEEE 13-, 123- and 8500-node feeders and `mv_oberrhein`, with sites, through a storm that tests P1 to P6.
It needs them in `../shared/data`. Without `-processes` it runs in virtual time.

```sh
go test ./internal/commands -run PublicFeeders -processes
```

## After the fixes since eb9f02d

We imported and planned 33 of the 35 with eb9f02d and with the stricter proof. **Each of the 26 that had a plan still has one,** to the same resistances and times, and with as many backups. The other seven are refused by both.
The 123-node feeder with solar was read without its shape files, and is then proven to 0.72 ohm by both. We did not have `mv_oberrhein` with its substations, nor SMART-DS with 1,854 inverters.

| Models | Repository on GitHub |
|---|---|
| IEEE's, EPRI's, and OpenDSS's examples | dss-extensions/electricdss-tst |
| CYME's | NREL/ditto |
| The 9500-node feeder, with and without `reclosers.dss`, and the radial one | pnnl/i2x |
| The 123-node feeder with solar | openEDI/oedisi-ieee123 |
| Iowa, NRECA and Lehigh | dpinney/omf |
| SMART-DS | NREL/disco, and NREL-Distribution-Suites/ditto |
