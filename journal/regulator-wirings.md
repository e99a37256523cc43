# Every wiring of a regulator is read rightly, or refused

**Problem.** An open-delta regulator whose phases left by separate jumpers gave 0 A for a ground fault of 1,687 A, and `faults` exited with 0.
A booster becomes a transformer to a second bus. That bus got the common phase only if one terminal named it beside a spare node, so otherwise the second winding floated.

**How we looked for the rest.** A test wires regulators at random, and writes each both as a script and, coil by coil, as a netlist for ngspice. OpenDSS itself was not at hand.
Its first wiring was already wrong by 0.7%, which is too little to see in a result. That test and a reading of the code showed five more faults of the kind:

| Fault | Now |
|---|---|
| A jumper between two nodes of one bus fed nothing, so what lay beyond was dropped as dead | A shunt that would draw over 1 MVA joins its nodes. A coil feeds a spare node too |
| In closed delta, the second bus has no node for a shunt coil to end on | Refused |
| A line with a phase on node 4 hid that phase from its relay and from its faults | Refused above 1 kV, unless it is a jumper with no relay at that end |
| A booster's `rneut` was lost | Read |
| A control measured its own phase, whatever nodes its `bus` named, and took any node above 3 for ground | It measures as `RegControl.pas` does |

Of 2,000 wirings, 966 agree with ngspice to 0.1% and 1,034 are refused. No wye or open delta is refused for leaving by separate jumpers or lines.
The 197 public scripts and exports that were read before give the same ground-fault currents as they did.

**Options that lost.** We reasoned about these, and built neither.

- A closed delta can be solved exactly, with the first bus's phases as neutrals of the second. But its jumpers would then carry phases on spare nodes, which is the third fault above.
- The solver could call a wire a phase if either end is one. That would change the proofs of stored grids, and leave a directional relay without its voltage.

Tests: `TestEveryWiringOfARegulatorIsReadRightlyOrRefused`, `TestAControlMeasuresBetweenTheNodesThatItNames`, `TestAJumperWithinABusFeedsItsPhase`.
