# CIM files gave wrong currents, with no note

An independent test found these with files that it wrote by hand. Every published file came from OpenDSS's exporter, which hid them.

| What it saw | Cause | Fix |
|---|---|---|
| 2 A for a ground fault of 2,900 A | `b0` was harmless in every class | Each harmless attribute has its classes. A core's zero sequence is read |
| 1,007 A for 912 A | Wires took their places by order | They take the place of their number. So do a matrix's rows and a tank's ends |
| 664 A on an ungrounded feeder | Defaults of grounding were silent, and half a pair counted as 0 | Each default has a note. A missing reactance is refused, and so is a line's missing resistance |
| A 240 V inverter gave 13% too little | The first reading within 16% was taken | The nearest is, and half the rating is one of them behind a centre tap |
| A panic | A phase that failed to be read was then indexed | It gets the usual error |
| `Terminal.phases` was refused | Only ABC was read | It gives the phases of equipment that lists none, and must have those of any other |

Its leads were true too. A nested multiplier is now refused. A bank on two phases is tripled only if it is rated from line to line, and with a note. A line with no impedance and an `SvTapStep` that differs get notes.

A test of the fix found three more, which are now refused: a winding with `r` and no `x`, a matrix's unnamed row beside a named neutral, and a nested `denominatorMultiplier`.
Spare places on a pole are still read as neutrals, because OpenDSS writes several neutrals in just that way. That is a [known issue](../docs/known-issues.md).
It also saw no note for a load phase's missing `q`, or a line's missing `bch`. Those are not mended.

## A wrong guess

We first refused any phase whose number was no row of its matrix. That refused seven of 21 published files, since OpenDSS numbers a triplex's wires 2 and 3.
Wires that fill all the rows can only be meant in their order, so they get a note. Those files now give the same currents as before, but for SMART-DS, whose 1,852 legs of rooftop inverters were rated at 139 V.

## Two sources that were 98% and 16% off

[An earlier comparison](reading-cim.md) left these untraced. The exporter's source writes a source's impedance matrix and nothing else. So an ideal model is lost, and so is a source's own frequency: 50 Hz against 60 is the 16%.
That is from reading it, and we did not export the two again. Neither can be seen in the file, and the reference now lists both.

The reader was fuzzed for ten minutes after these changes, with no panic or hang.

Tests: `TestACIMBankPassesZeroSequenceThroughItsCore`, `TestACIMWireTakesThePlaceOfItsNumber`, `TestEachDefaultOfACIMFileThatCanChangeACurrentHasANote`, `TestACIMInverterOfTwoHundredAndFortyVoltsFeedsItsFullCurrent`, `TestACIMTerminalMayGiveThePhases` and `TestWhatACIMFileLeavesInDoubtIsRefused`.
