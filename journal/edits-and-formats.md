# Edits that outlast an import, and three more kinds of input

## Edits

**Problem.** A new import dropped `start_kva`, `switched`, `withstand_ka`, `limit_pu`, `link`, islands and every change that a remedy had asked for. It could not tell a user's value from one that the last model had given.
It also kept its own `directional = false` as the user's. These options were weighed by argument.

| Option | Against it |
|---|---|
| Keep whatever the new import lacks | It undoes a model's change, and misses a corrected value |
| Store the last import beside the grid | The two files part when one is copied |
| Store a digest of each value that the import wrote, in the grid | Chosen. It adds one long line, so only the keys that users correct are covered |

An edit never gets a mark, so it is still an edit at the next import. When both the user and the model have changed a value, the model's is the newer, and wins with a note.
Our first draft compared limits with zero, and so reported a replaced limit where there was no earlier grid.

Tests: `TestEachEditOutlastsNewImports`, `TestWhatWasNotEditedFollowsTheModel`, `TestAValueThatIsStatedAnewReplacesAnEdit`.

## `AllocateLoads` and boosters

Allocating once at the script's end would be simpler, but scripts add solar and loads afterwards. So the circuit is built and solved at the command, with each load's impedance altered until it draws its model's power.
Against the engine, two loads under one meter agree to 0.05%. Seven loads of four models under three meters agree to 1%, the worst being single-phase ones.

The grid has three phases at a bus, and a booster's output would be a fourth. It becomes a transformer to a second bus, whose leakage follows the series coil's share of the turns.
Fault currents agree with the engine's to 0.01% in open delta and in wye, and three controls settle on the same taps.

Tests: `TestLoadsAreAllocatedAsTheEngineDoes`, `TestBoostersAreRegulators`.

## CYME

The reader builds the draft directly. Translating to an OpenDSS script would have given errors the wrong place.
The codes of `ConductorPosition` were worked out from the IEEE feeders' published phasings. Imperial units are refused, because we found no export or reader to check them against.
NREL's two converters give different tables for `Conn`. We took the newer, which fits the 4-node export's three-wire secondary and the 123-node's delta-delta bank.
[Another entry](other-solvers.md#cyme-exports) has the comparison with twins. Of 33 ways of saving the sample's three files, 30 gave the same currents, and the three empty files were refused.
