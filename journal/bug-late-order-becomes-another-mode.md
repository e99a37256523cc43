# A late order became another mode

**Found by** an independent test of the operator's tools. Fast trip was ordered as a rollout stopped the agents, and reached only the leader's disk. Every check passed, since nothing was certified.
The new plan had no fast trip, so mode 1 was an island, and the feeder went onto its groups with the boundary closed.

**Cause.** The log has a mode by its number, and a leader doubted only a number that was out of range.

**Fix.** The note on an order now has the mode's name, in a field that such notes left empty, so no format changes. A leader takes the mode as unknown, and finds it from the relays, if that name differs,
if a switch's mode is "ordered", or if one is entered without its switch. The last two also cover entries of older releases. The order is dropped; its operator was told `not_certified`.

**Wrong guess.** That an older log's notes have no ID. They are given one as they are read, so every upgrade in fast trip would have lost its mode. The name has a prefix for that reason.

`TestAModeThatAnotherPlanNumberedIsNotTakenForThisOnes` shows it.
