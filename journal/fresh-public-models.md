# Public models that we did not tune on

Earlier counts were of models that the importer and planner had been fitted to. So we took 72 other public OpenDSS models, with each feeder's variants counted once.
A hash of the name split them in two before any run. We looked at the first half at 77d7310e, and mended what it showed. The second half was first run at bc5931a1.

Each was imported with default flags, given `fire_risk = true`, and planned on one core. Times are of the processor, from single runs. A fast trip counts if it clears in 0.5 s.

| At first sight | Models | Left out | Radial and whole | Proven | With a fast trip |
|---|---|---|---|---|---|
| First half | 36 | 4 | 32 | 30 | 29 |
| Second half | 36 | 8 | 28 | 27 | 25 |

We chose what to leave out after seeing each refusal. With nothing left out, 57 of 72 were proven. The models are less varied than their number:
24 are PNNL's taxonomy feeders, and 12 are SMART-DS's Greensboro, a family of which we had tuned on others. Of the other 36, many have under 20 buses.
"Proven" is to the resistance that `import` states, which was 2 Ω for most and 0.06 Ω for the worst. One of the 54 needs no fast trip, since normal is as quick.

| Left out | Why |
|---|---|
| 5 contradict themselves | A 60 Hz source in a 50 Hz circuit; shapes with empty cells; a winding with no bus; 240 V loads on 11 kV; a line whose reactance is negative |
| 4 are incomplete | A missing file; undefined line codes; two with no lines |
| 3 are meshed | One only in its high-voltage supply, which is now left to its own protection, so it has a plan |

| Miss | Now |
|---|---|
| Two whose own fuses blow on their load | `import` proposes a larger link and names it, and both are proven, with fast trips |
| Meia Ponte, where a load gets 0.57 of its voltage | Still refused. OpenDSS's engine agrees that its secondaries are overloaded |
| Three whose fast trip takes 0.96 s | With `--fire-risk`, two take 0.34 s. Taxonomy feeder R5-12.47-3 stays at 0.96 s |

## Currents

We built OpenDSS's engine from dss-extensions/dss_capi at f5728aec. At up to 150 buses of each model, with sites off, we compared an all-phase fault and a ground fault through 1 Ω.
They agree within 0.16%, except in one script whose `solve` moves a tap, where they differ by 2.5%. The comparison of EDENORTE's model did not finish.

CYME's imperial units are those of NREL's `ditto`, since we found no real imperial export. An imperial twin of an OpenDSS model, with a centre-tapped service transformer, agrees within 0.01%.

## Starting from the settings in service

A relay's `in_service` is now real settings, and part of the digest. The planner keeps them whole, or one element of them, where the same proof passes.
It never gives up a transfer, a mode or the speed of a fast trip to keep one. The study lists each change with its reason.

## Speed

Networks that differ only in their state share a numbering, and designs share their bounds. Only the 24 heaviest branches are solved finely. A refusal's search for remedies has a third of its old budget, and the refusal is printed while that runs.
On four public models and a utility of 18 feeders, `groups.csv` did not change.

| Seconds, `import` + `plan` | Before | After |
|---|---|---|
| R5-12.47-3 | 2 + 46 | 2 + 14 |
| EPRI's circuit 24 | 13 + 24 | 10 + 11 |
| EPRI's J1 | 56 + 22 | 41 + 11 |
| The 123-node feeder with solar | 92 + 48, no plan | 43 + 12 |
| J1 with solar | 79 + 9 | 65 + 3 |
| The 8500-node feeder | 63 + 44 | 50 + 22 |
| Chunnakam, with nine feeders | 25 + 71 | 23 + 65 |
| NRECA, refused | 120 + 35 | 74 + 26 |
| SMART-DS with 1,854 inverters | 152 + 37, no plan | 93 + 13 |
| The 9500-node feeder with its own reclosers, refused | 157 + 148 | 122 + 166 |

**The last six miss the goal of 60 s.** So does `--fire-risk` on the hard models: its import alone takes 62 s on circuit 24 and on R5-12.47-3, and 132 s on J1.

| Tried | Result |
|---|---|
| A search budget of 30 for 80 | It saved little, and the 8500-node feeder and J1 lost 13 to 17 backups |
| Importing again from 36 relays, so that no tree is cut at 60 | Circuit 24 gained nothing, and its import took twice as long |

A study now has its data after its script, and a long table opens with its first 500 rows. With 3,600 generated feeders and no fire risk, it is 145 MB.
Chromium drew the first feeder in 0.65 to 0.8 s and the last in 1.65 to 1.76 s, against 2.2 to 2.6 s before, in three runs on three shared cores.

Tests: `TestAPlanKeepsWhatItCanProveOfTheSettingsInService`, `TestSettingsKeptFromServiceHoldOnTheTrueGrid`, `TestALinkThatBlowsOnLoadIsReplacedAndNamed`, `TestALoopOfTheHighVoltageSupplyIsNamedAndLeftToItsOwnProtection`, `TestAnImperialCYMEExportHasTheCurrentsOfItsTwin`, `TestAnAlteredNetworkGivesTheCurrentsOfANewOne`, `TestALongTableOpensWithItsFirstRowsAndLosesNone`.

## What is left

- `import` fits its proposals by planning again and again, which is most of its time on the hard models.
- Circuit 24 and the 8500-node feeder have no fast trip with default flags. NRECA, the ungrounded 37-node feeder, `IndMachTest` and the 9500-node feeder with its own reclosers have no plan.
- These 72 are now seen. Another honest count needs other models.

## Where the models are

The taxonomy feeders are in GRIDAPPSD/Powergrid-Models, converted by its own script, and Greensboro is in GreenEVT/GreenEVT. The rest are in these repositories on GitHub:

afiqhafizuddin/static-DUMA, Akash-W-Karunanayake/SMART-GRID, arvidsoder/gamla_uppsala_grid_secret_mission, AsaadMakhalfih/benchmark-cer-opendss-model, constantinipmc/bdgdcase, dayton2/Maez, Dikluwe/trabalho-planejamento--energetico, dpinney/omf, GRIDAPPSD/Powergrid-Models, GustavoMoralesEspinoza/OpenDSS-pyDSS-Lab, Ivanictor/Optimizer-OpenDSS, JuanSarS/DT_OpenDSS_cloud, kefren177-sys/pareto-dnr-opendss, Kinjal04/OpenDSS-Python-Power-System-Analysis-and-Protection-Platform, krishna0890227/Distributed_Grid_systems, madhav-7623/Infinix, MicrogridPUCMM/QGIS2OpenDSS_EDENORTE, NREL/disco, NREL/PyDSS, PauloRadatz/opendss-python-examples, PauloRadatz/py_dss_toolkit, PauloRadatz/TS-ANEEL-2022, portoreal/tcc-opendss-dimensionamento-otimizacao-bess, sangmesh024/OpenDSS-for-Electrical-Circuit, Shen-Ming-Hong/opendss, ShivanshKumarJha/OpenDSS-Major-Project, Team-Nando/Tutorial-DERHostingCapacity-4-MonteCarlo_MV-LV, vasanthpresearch/Autonomous-Smart-Grid-MATD3, ViniciusAguiar15/bdgd-light, wenbowangnrel/Hosting-Capacity-Analysis, Zecao/ExecutorOpenDssBr, zysyw/excel2opendss.
