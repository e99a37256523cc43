# A proven ground pickup tripped on a neighbour's fault

**Found by** the sweep of random grids, once, in a table that it had changed. That seed no longer drew the case. Comparing each bound with the true currents of 3,200 random grids found it again, on 3.

**How it showed.** A relay has solar beyond it on each phase. With only some of it running, a ground fault behind the relay gave 123 A of residual, and `plan`'s own pickup was 112 A.

**Cause.** Sites on different phases partly cancel, so their most together was put in the base of the bound, in place of a term for each. What the loads give in a fault
then replaced that base, if it was larger. The two should have been added. The load between a pair of relays had the same mistake.

**Fix.** A bound keeps the sites' part of its base apart, and adds it to whatever raises the rest.

**Test.** `TestTheLowestGroundPickupThatIsProvenRidesANeighboursFaultInPartSun`.

**Cost.** Ground pickups rise, by up to 1.2 times the sites' residual, where single-phase sites lie beyond a relay.
