# Imported models were misread, with no note

**Found by** an independent test of the importers, against the OpenDSS engine and pandapower. Its 14 inputs are in
`internal/physics/importer/testdata/models`, and `models_test.go` beside them has the tests. Five were right by the time that they were tried again:
a running motor, a motor given as an `sgen`, a shape in kW, a scaled site, and a compensator's busbar load.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A relay that could never trip was proven | The terminal that a device measures was not kept apart from the one that it opens | A device that measures another current is refused, with or without `--keep-settings`. One that measures further down the same line is placed there | `TestARelayThatMeasuresAcrossABankIsRefused`, `TestARelayProtectsOnlyWhatLiesBeyondItsCTs` |
| 5,448 A for 12,309 | One bus out of service dropped a whole three-winding bank | That winding gets a bus of its own, as behind an open switch | `TestABankWorksWithoutOneOfItsThreeBuses` |
| 1,168 A for 1,829 | A generator's star point on any node but 0 counted as floating | Its neutral impedance goes into its zero sequence. Sites gained `r0_pu` for resistors | `TestAMachineIsGroundedThroughItsNeutralImpedance` |
| 1,691 A for 2,900 | An autotransformer became a bank with two star points | Transformers gained `auto` | `TestAnAutotransformerHasOneStarPoint` |
| 2,788 A for 2,989 | An autotransformer's tap scaled a terminal, and not a coil | One function puts any bank on a tap, for the script and for regulators | `TestAnAutotransformersTapChangesOneCoil` |
| 2,701 A for 3,646 | Two external grids kept their default angle across a bank that turns 150 degrees | Sources in parallel are turned into phase | `TestExternalGridsAreInPhaseAcrossABank` |
| 4,849 A for 5,448 | An empty `tap_neutral` was read as 0 | The tap does nothing, as in pandapower | `TestATapWithNoNeutralDoesNothing` |
| A listed site stood beside half of the one that it replaced | Each leg is a site with its own name | The draft knows which legs are one site | `TestAListsRowReplacesEveryLegOfASite` |
| A listed site went to the wrong one of two buses | The second of a name was renamed in silence | The bare name is an error | `TestANameThatFitsTwoThingsIsAnError` |

**The same mistakes elsewhere.** Any pandapower generator with negative power drew nothing, and not only a motor (`TestAnyGeneratorWithNegativePowerIsALoad`).
Two lines counted as carrying one current though a load lay between them. A grid-forming battery that shared its name with a solar site lost its island.

**What a test of the fix found.** A `controllable` generator's `min_p_mw` and `max_p_mw` were passed over (`TestAGeneratorThatMayBeDispatchedBelowZeroIsALoad`).
And the new refusal caught a relay that measures in a bank's bushings and opens the one line behind them (`TestARelayMayMeasureInABanksBushings`).

**What a third test found.**

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A relay that measures one branch of the source's bus and opens another was proven | The source did not count as a third branch. Nor did an open line | Both count | `TestARelayThatMeasuresAnotherBranchOfItsBusIsRefused` |
| Found beside it: one that measures in a bank was credited with the line before the bank | Only CTs on a line moved a relay | It is placed at the bank | `TestARelayThatMeasuresInABankDoesNotProtectTheLineBeforeIt` |
| A pickup of 24 A under 87 A of load | `min_q_mvar` was passed over. A series kept only its extreme furthest from zero | A load draws its highest values. What it may give is a switched capacitor and a site, so that it hides no other load | `TestReactivePowerCountsAtBothEndsOfItsRange`, `TestALoadThatMayBeDispatchedBelowZeroIsASiteToo` |
| A pickup of 28 A before a generator that absorbs 3 Mvar | A site's current counts as reverse, but lagging current is forward | What it absorbs is a load, from pandapower and from OpenDSS. The proof names it for grids written by hand | The first of those, and `TestWhatASiteIsSetToAbsorbIsALoad` |

**Options that lost.** A machine's neutral could have been a `grounding` on its star point, with no new key. But that stays connected when the
machine is off, so the proof would have missed that state. An autotransformer's neutral could have gone into `own_zero`, which cannot hold a floating or shared one.

**Not checked against the engine.** The taps of a three-winding autotransformer follow from the same algebra as those of two windings. The engine does not convert its resistances
as it does its reactances, so it differs there even on the neutral tap.

Two cases of `TestPandapowerErrors` gained a `tap_neutral`, without which their taps no longer act. They assert the same errors.
