# Relay types, and what an old grid file means

The proof took every curve to be flat at 30 times pickup, and every multiplier to be available. Relays go flat at 20 to 50.
At 50, 356 of 556 pairs on one utility lost their margin, and a third of Larkspur's relays had multipliers above 1.

## A band inside the element

A fuse and an unknown flat point are one problem: the time is only known to lie between two curves. So an element carries its
own band, and gives `Fastest` and `Slowest` as plain elements. The other option was to pass the type beside the settings to
every function that times them. That reaches the planner, the device model and the checker, and a plan would no longer be
complete without its grid. The new fields are left out when empty, so a released plan keeps its digest.

## A relay with no type

| Option | Against it |
|---|---|
| `wide-range`, as the released planner assumed | Keeps the false proof for every existing file |
| The worst of everything, as for a type that does not say | One group and no curves: every released grid loses its ladders |
| `default` (chosen) | Some released grids get slower plans, or none |

`default` does not say where it goes flat, so the whole range is proven. It does claim a heartbeat and power-up on the default,
but commissioning witnesses both before any lease. It cannot witness a least boot time. A released grid marks real devices
with `gateway`, so those get a boot time of 0, and the 100 ms that the released planner allowed for a write.
`default_type = "wide-range"` gives a file its old meaning in one line. Telling generated files by their `name` was rejected:
a label would then decide what is proven.

The IEEE curves of `default` take multipliers from 0.05, as an ABB 615's do. From 0.5, as for U1 to U5, `ieee-mi` could not operate in under 0.4 s
at any current, and ordinary approved settings of 0.08 would be refused.

## Checking values against each other

Checks on a bus's `kv` alone had to allow a factor of 2.2, for centre taps and high legs. That lets through a line voltage on a
wye load, which then draws a third of its power and is proven with too low a pickup. So ratings are compared with the solved
voltage. The raw voltage at no load did not do either: regulators set for peak put bus 832 of the IEEE 34-node feeder at 1.28 pu. The bus's
own figure is used where the solved one is within 1.45 of it.

These checks are not part of reading a grid. A running deployment reads its stored grid for names and places, and must still start
after an upgrade. They run wherever currents are computed from a file.
