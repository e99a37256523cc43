# A relay was blind with its own cables off

**Found by** the trials of the family `tuned`, which had set the case apart.

**How it showed.** Behind a neutral reactor or resistor, a relay saw a ground fault only with the help of its own cables' capacitance. About 1 in 70 such proven grids missed a fault once some were opened.

**Cause.** A cable beyond a relay counted as lost only if the model had a switch before it. Few models have every place at which a cable can be parted.

**Fix.** Every cable beyond the relay's own line may be off.

**Cost.** Such a grid is refused, with the relay that would be blind.

**Test.** `TestARelaySeesGroundFaultsWithItsOwnCablesOff`. Of the first 300 `tuned` grids 244 are proven, and none fails. `TestAFeederIsProvenForTheLossOfItsNeighboursCables` no longer sets any state apart.
