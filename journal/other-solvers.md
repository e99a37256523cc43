# Comparisons with other solvers

These need programs that the build does not have. So each was made once, as its part was written, and is not repeated for a release.

## Fault currents

The worst difference over all the values compared. "Each type" is `abc`, `bc`, `bcg` and `ag`. The first row is `TestAgreesWithPowerGridModel`.

| Against | Case | Bus | Branch |
|---|---|---|---|
| power-grid-model 1.9.68 | A generated substation, each type, with and without five machines | 0.06% | 0.06% |
| OpenDSS (DSS C-API 0.14.5) | IEEE 13, 123 and 8500-node, each type at three or four buses, with and without a 2 MVA machine; branches over 10 A | 0.01% | 0.07% |
| pandapower 3.3.2 | `mv_oberrhein`, `abc`, `bc` and `ag` at every 20 kV bus, no sites | 0.07% | |
| | The same with its 153 inverters, `abc` | 0.4% | |
| | The same with its 153 inverters, `bc` and `ag` | 1.6%, 4.6% | |

### Where methods differ by design

- **OpenDSS** was run with constant-impedance loads and fixed taps. Its machines have no resistance in the
  negative sequence, so the comparison gave them none at all. With its default X/R of 20, bus currents
  stay within 0.5%, but in unbalanced faults branch currents differ by 3 to 26%, and by more where two
  sequences nearly cancel.
- **IEC 60909**, as in pandapower, leaves out loads, taps and positive-sequence charging. It raises the
  voltage by 10%, raises the source's impedance to match, and corrects transformers by a factor. The
  comparison made the same changes. With only `--load 0 --source-pu 1.1` and neutral taps, the currents
  without sites are within 1.2%. With no flags at all they are 6 to 11% under the standard's maximum.
- **pandapower** adds about the same inverter current to every type of fault. Here that current passes
  through the sequence networks, so a two-phase fault gets √3/2 of it, and a remote ground fault less.
- **power-grid-model** has no generators in a fault, so the machines were given to it as sources.

## Speed

On a shared Intel Xeon virtual machine. A sweep of all 4,876 buses of the IEEE 8500-node feeder, on two cores. Whole commands are the median of
seven alternating runs. The solve alone is `go test -bench . ./internal/physics/survey`.

| | Solve alone | Whole command, from the OpenDSS files |
|---|---|---|
| epochrelay | 0.012 s | 0.25 s |
| OpenDSS | 1.6 s | 1.99 s |
| power-grid-model, on a balanced copy of the tree | 0.75 s | |
| pandapower, on the same copy | 5.1 s | |

Inverters with reactive support add nothing to that. Those that follow their output need an iteration at
each bus, and the sweep then takes about 2.2 s on one core.

## Generated OpenDSS scripts

[OpenDSS](../docs/opendss.md#validation) has the method.

| Of 20,000 scripts from seed 50,000, against DSS C-API 0.14.5 | |
|---|---|
| Agree | 16,160 |
| Differ | 0 |
| Have a note that OpenDSS gives other values, and are not compared | 1,300 |
| Are refused here, mostly for data that contradict each other | 1,491 |
| Are refused by the engine, or crash it | 1,049 |

## Generated pandapower networks

300 generated networks were compared with pandapower 3.3.2 in its minimum case, with its transformer correction set
to 1: three-phase, two-phase and ground faults at every bus. They have loops, open ends, parallel banks, nine
two-winding and ten three-winding vector groups, and hot conductors, but no sites, taps or zigzags. All 8,466
currents agree within 0.12%.
