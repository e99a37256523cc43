# CIM is read by an allowed list, and a known flaw of its exporter is refused

**Problem.** A utility's own systems export a network as CIM, and `import` could not read it. CIM has over a thousand classes, and any attribute may be missing, so a reader can easily give a plausible but wrong network.

## Decisions

- **What is not read is an obstacle.** A list of what to refuse could never be complete. So every class, and every attribute of equipment, is read, or is on a short list with its reason, or is refused with a `--leave-out`. The cost is that a utility's first file will list its private attributes, once each.
- **Associations are followed both ways.** GridAPPS-D publishes the same feeder with a unit pointing at its inverter, and with the inverter pointing at its unit.
- **The normal state counts**, since a plan is for normal running. A present state that differs gets a note.
- **One file, in volts.** A public file of another profile is in kV and MW, with the same class names. It is refused by its base voltages.
- **Limits.** With only those on size and depth, 60 MB of attributes in one tag took 3.2 s and 1.9 GB to refuse, and 15 million empty tags took 4.9 s. A count of tags and of their length now comes first.

The meaning of each attribute was checked against CIMHub's description of the profile and the source of OpenDSS's exporter.

## Published files against OpenDSS

DSS C-API solved each file's twin, and its admittance matrix gave the currents of eleven kinds of fault at every bus. Sites were off, and `faults` ran on the CIM file with `--fixed-taps`. The error is that of the worst phase, bus and kind.

| File | Buses | Worst error | Seen while writing the reader |
|---|---|---|---|
| IEEE13, in two serialisations | 22 | 0.27% | Yes |
| IEEE13_Assets | 16 | 0.01% | Yes |
| IEEE37 | 39 | 0.01% | Yes |
| IEEE123 | 130 | 0.36% | Yes |
| ACEP_PSIL | 8 | 0.00% | Yes |
| IEEE123_PV, ieee123x | 214 | 0.39% | No |
| IEEE13_PV, ieee13x | 24, 21 | 0.83% | No |
| IEEE13_OCHRE | 74 | 0.56% | No |
| ieee123_app_deconfliction | 129 | 0.01% | No |
| ieee123apps | 134 | 5.3%, and 0.33% on the twin's taps | No |
| ditto's IEEE13 | 16 | 3.8%, and 0.01% on the twin's taps | No |
| j1red | 81 | 110% against our reading of its twin; now refused | No |

The published J1, 8500-node and 9500-node files were not at hand.

Our own two readers differ by more where a twin's script and its export are in different states. IEEE13's script turns its controls off, which CIM does not record: 13% at the regulator and 0.9% elsewhere, or 0.09% with `--fixed-taps`. IEEE13_Assets was exported with a capacitor off: 1.9%, or 0.01% with it on. One of IEEE123's regulators settles on other taps within its band: 1.2% at one bus.

## The wrong guess

OpenDSS divides a line's own matrix by 1609.34, whatever the unit of its length. We first gave such lines a note. Then j1red, whose lengths have no unit, showed 33 lines with 1/1609 of their impedance, and currents twice too high.
The unit cannot be recovered: a length of 1 m may be no unit at all, or 0.001 km. Neither bound is safe, since reach needs the least current and grading the most. So these lines are refused, unless their length is a round number of miles or their impedance is negligible.

## Fresh exports

We also exported public OpenDSS models ourselves, and compared them in the same way. The largest had three kinds of fault at about 150 buses. The exporter crashed on several.
With the model's switches made ideal, 27 of 31 unseen exports were within 1%, and two were refused, for a site of the wrong voltage and a line with no terminals. One model contradicts its own frequency. In the last, the exporter lost changes of phase along lines.

The other causes of over 1% were these. Only the last can be seen in a file.

| Cause | Worst error |
|---|---|
| A switch has no impedance in CIM, and 1.4 mΩ by default in OpenDSS | 22%, at 480 V |
| The exporter drops the tap of a transformer with no control | 2.5% |
| Two sources, one ideal and one at 50 Hz, which we did not trace | 98% and 16%, at the source |
| We add a load for the vars that a generator absorbs, even with sites off | 2.1%, on the 9500-node feeder |
