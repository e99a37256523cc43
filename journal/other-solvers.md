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

[OpenDSS](../docs/reference/opendss.md#validation) has the method.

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

## Published currents and ngspice

The worst difference over all the values compared, on commit 431f67e. The tests are `go test ./internal/commands -run PublishedIEEE123` and
`go test ./internal/physics/fault -run Ngspice -v`. Each skips if its data or its program is absent.

| Against | Case | Bus | Branch |
|---|---|---|---|
| Kersting's published currents | IEEE 123-node, `all-phase`, all nodes but 81 to 83 | 1.02% | |
| ngspice 39 | All ten types along lines, with and without a machine and inverters, and in a transfer | 0.09% | 0.09% |
| | The same in an island, dark, in full sun and with a machine, with the battery at the head and at the tail; a grounding bank; type-3 wind | 0.04% | 0.04% |

At nodes 81 to 83 the public model has a shorter line than the reference had, and the difference is 4.8%. ngspice is linear, so it is given the inverters' currents and the battery's added impedance that
the solver found; that the battery is then at its limit is read from ngspice's own currents.

## CYME exports

The IEEE feeders in NREL's `ditto` were compared with their OpenDSS twins, on the same taps, for three kinds of bolted fault at each bus that both have.

| Feeder | Median difference | Differences above 1.2% |
|---|---|---|
| 123-node | 0.01 to 0.03% | 5 to 7% beyond two lines whose lengths differ in the two files, and at the ideal source. The export's service transformer has no impedance |
| 13-node | 0.1 to 0.4% | 2.6% beyond a cable whose mutual impedances differ. Up to 31% at the source, which the files give differently |
| 4-node | 0.01 to 1.1% | 2.6% beyond a line that has a neutral in only one file |

## Repeating the comparisons

This compares more generated scripts with the OpenDSS engine. It needs numpy and a DSS C-API library.

```sh
go test ./internal/physics/importer -run GeneratedScripts -v -engine /path/libdss_capi.so -first-script 10000 -scripts 20000
```

This plans each model that has shapes, has the engine solve every point of them, and fails if a relay picks up. [A run on the public models](peaks-starts-and-damage.md) is recorded.

```sh
python3 internal/physics/importer/testdata/shapes.py /path/libdss_capi.so ./epochrelay Master.dss
```

The sample files in the tests agree with pandapower 3.3.2, but for two that it cannot solve: a neutral resistor and a zigzag, which were
worked out on paper.
