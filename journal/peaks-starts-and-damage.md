# Load shapes, motors' starts and damage to wires

**Problem.** The IEEE European feeder was proven, and in the OpenDSS engine 13 of its 18 relays picked up on its own day's load,
the worst at 2.8 times its pickup. A motor's start and a thin wire broke other proofs.

## How the shape got past "used or refused"

The rule has two ways out, and only one is a list that a test prints in the manual. The other is `Replace`, which marks a value as
read because something else takes its place. A load's `daily` was replaced whenever the shape was not in kW, though nothing took its place.
The shape was then never consulted, and only consulted objects are checked. Behind that lay a wrong guess: that a multiplier is at most 1.
The comparison with the engine could not see it, since it solves one snapshot.

The lists were read again, asking of each name whether it could matter to *any* run of the model, against the engine's source.

| Passed over | What was wrong with the reason | Now |
|---|---|---|
| Generators' shapes, `genmult`, a site's `scaling` | The proof covers every output *up to the rating*. The engine holds only solar and storage to that | The site grows |
| A source's shapes | They replace `pu`, and may leave 0.95 to 1.05 | The limits widen |
| `ldcurve`; a `loadmult` that is later lowered | They multiply every load | `max_load` |
| An `IndMach012`'s `kw` | It is a motor's load, not an output | A load that starts |
| `reversible` and its settings | Power flows backwards with the sites off too, after switching | Followed |
| `pbase`, `qbase`, `interval`, `hour` | They scale a shape, and say which points meet | Used |
| pandapower's controllers, `profiles`, `loadcases`, a load's `max_p_mw` | They are its load shapes | Their peaks |
| `q_mm2` | It names the conductor | A withstand |

On the 9500-node feeder (GRIDAPPSD/CIMHub at 5ba4c63f, less a `Mode=7` that the engine refuses), with the sites off, the worst of 134
buses went from 8.1% off the engine to 0.014%.

## Peaks

**Each load at its own peak** was chosen over the hour at which the feeder peaks. A lateral peaks at another hour than its feeder, and
transfers make new sums, so the second needs every series in the grid file. The cost is caution: the European feeder's 55 houses are proven
to 0.08 ohm, from 0.49.

Peaks alone leave the ground element wrong: three phases that peak at different hours balance on paper. Treating every load as independent
would put a whole phase's load into each ground pickup, even where shapes differ by a few per cent. So loads keep the name of their
profile, and the grid keeps one number, the most by which two differ at once.

A second reading found three holes in that, each by a small model run through the engine.

| Wrong guess | Share of the ground pickup | Now |
|---|---|---|
| The neutral carries no more than the heaviest phase | 1.12 with unlike power factors; 1.24 with a capacitor on one phase | The worst choice of loads, and the capacitors' own |
| A load's kvar follows its kW | 1.75 with a `qmult`; 2.29 with no kW | The kvar is a load with its own profile |
| A three-phase load is balanced | 2.8 behind open-wye banks | It has a profile, on the bank's legs |

`faults` on a model keeps the snapshot. With peaks, 6 of the 630 recorded scripts left the engine's fault study, by up to 2%.

## Starts and damage

A start is solved as a fault through the motor's own impedance, since its nominal current ignores the sag. A pickup above it is tried
first: outwaiting 10 s leaves no time for weak faults.

A damage curve becomes a staircase of faults with their own time limits, so the optimiser, the modes and the proof needed no new check.
A line code is not taken to give a conductor. Its resistance may include the earth's, it does not tell cable from bare wire, and
switches and lumps have one too. Wires are fitted after reach, since a fault that is never cleared is the worse failure. So EPRI's ckt24 keeps its
64 relays and its resistances, with 20 conductors graded and 7 named as left out.

## The run through the shapes

`shapes.py` took every script of dss-extensions/electricdss-tst at 3b20839 that defines or loads a circuit, with file names' case corrected. The engine was DSS C-API
0.14.5, built from source. The builds ran from just after 29bbf6f to 431f67e.

| Scripts with shapes | Count | Result |
|---|---|---|
| Proven | 62 | No relay picks up, in 239,854 solutions. The nearest reaches 0.70 of its pickup; on the European feeder, 0.43 |
| Proven, with `WindGen` | 2 | Not judged: this engine lacks that class |
| A ckt24 with a memory-mapped `csvfile` | 1 | Not judged: the engine crashes. Eight other forms of that feeder pass |
| `Run_8500Node_GFMDaily`, and with less solar | 2 | Not judged within 15 minutes. They had no plan before |

The engine did not converge at 1,303 points, all of `Run_8500Node_GFMSnap`. Three scripts that used to import are now refused, since the files of their shapes are missing.
