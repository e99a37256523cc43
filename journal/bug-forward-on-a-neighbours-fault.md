# A directional relay saw a neighbour's fault as forward

**Found by** comparing each relay's bounds with the true currents of 3,200 random grids, in about 2,000 faults each. That tries every table at once, where the sweep tries a few.

| How it showed | Cause | Fix |
|---|---|---|
| 15 A of residual against a least pickup of 7 A, with a device open beyond the relay | The device took away load and left cables, which turned the residual forward. The turn was looked for only above the least load | It is looked for down to no load |
| 8 A against 4 A, with only a machine beyond the relay | Other machines' output drives current into it, and can turn that forward. Only inverters were counted, and only for size | Every site elsewhere counts, for size and direction |
| 40 A against 37 A, for a fault beyond another branch's series reactor | Resistances stood for all other places, and a reactor has another angle. More resistances did not help | The ends of such reactors are solved, if something beyond the relay feeds back |

**Test.** `TestARelayIsProvenAgainstAllThatItSeesOfANeighboursFault`.

**Cost.** Pickups can rise in those three kinds of grid. On feeder F108 of the mixed utility of seed 561, other sites can turn up to 166 A forward at a recloser, so its fast trip's head waits 0.96 s, where it waited 0.34.
That feeder was a test's example of a head with two bridges. None of 280 other feeders needs them in the same way, so that test is gone, and `TestARecloserSpeedsUpBetweenTheHeadsTwoBridges` had its assertions. With [headroom](headroom.md) that feeder needs one bridge, and the test is `TestARecloserThatOutwaitsAMachineCostsNoMoreWaves`.
