# An island's relay saw less of a fault than its corners claimed

**Found by** a descent from the corners of random islands. The first guess was that the battery's limit turns a residual out of its sector. That residual lay 49 degrees inside it.

| How it showed | Cause | Fix | Grid, in `TestTheCornersOfAnUnevenIslandHold` |
|---|---|---|---|
| A relay saw nothing | Behind an open breaker, batteries charged from one small machine until their voltage was exactly zero. The solver divided by it, and every current of the substation was NaN | An inverter with no voltage gives no current | `a-turned-residual` |
| 0.41 of the claimed residual, for two phases to ground | It is a small difference of large currents | It is not relied on. The phase element must clear that fault, as it must the same two phases alone | `two-phases-to-ground` |
| 0.95, with a device open and one of two machines running | No corner has both, and an opened corner kept 0.95 of its current | With several uneven sites it keeps 0.85 | `a-device-open-and-one-machine` |
| 0.93, with large solar on both sides of a relay | Inverters ran all together | One of over half the battery's rating is parted as machines are | `large-inverters-on-both-sides` |

The descent now judges a fault of two phases to ground by its phase current, since that is what is claimed, and passes over a claim of nothing.

**Later.** One island gave a third of the claimed current, at voltages of 20 pu. That was put down to inverters that outweigh the battery, and bolted faults were added to the corners in vain.
The fault was the solver's. A descent in 2,684 more random islands found the other four.

| How it showed | Cause | Fix | Grid |
|---|---|---|---|
| 0.34, and the current jumped between neighbouring states | The search for the battery's virtual impedance stepped by a factor of 4, over the least one that meets the limit. The inverters then never settled | It steps by a tenth | `inverters-outweigh-the-battery` |
| No residual, for a ground fault behind a delta | The few amps that were claimed were the load's, with no sure direction | A residual under a tenth of the phase current is not relied on | `a-fault-behind-a-delta` |
| 0.95 and 0.99, with one of two batteries charging | Batteries charged all together and in full. The least current lies in between | Each also charges alone, and all a little | `one-battery-charging`, `a-battery-and-one-phase` |
| 0.99, with a device open and one of two machines idling alone | No corner had both | Each machine also runs alone with a device open | `a-device-open-and-an-idle-machine` |

The corners are still a sample, and `plan` says so. The last of these was the only one in 1,453 fresh islands, once the others were fixed.

**Cost.** Of 150 random grids, the same 77 have an island. The mixed utility of seed 7 keeps its modes, and 85 rows of its table change. Those figures are from before the later fixes, which add corners for each other battery and each machine.
Those, with the fixes of `bug-sites-in-the-base.md` and `bug-forward-on-a-neighbours-fault.md`, change 35 of that utility's 18,634 rows. It keeps every mode, and is planned in the same processor time.

At commit 77b3900, a search between the corners of 240 generated islands found no lower current.
