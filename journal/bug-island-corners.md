# An island's relay saw less of a fault than its corners claimed

**Found by** a descent from the corners of random islands. The first guess was that the battery's limit turns a residual out of its sector. That residual lay 49 degrees inside it.

| How it showed | Cause | Fix | Grid, in `TestTheCornersOfAnUnevenIslandHold` |
|---|---|---|---|
| A relay saw nothing | Behind an open breaker, batteries charged from one small machine until their voltage was exactly zero. The solver divided by it, and every current of the substation was NaN | An inverter with no voltage gives no current | `a-turned-residual` |
| 0.41 of the claimed residual, for two phases to ground | It is a small difference of large currents | It is not relied on. The phase element must clear that fault, as it must the same two phases alone | `two-phases-to-ground` |
| 0.95, with a device open and one of two machines running | No corner has both, and an opened corner kept 0.95 of its current | With several uneven sites it keeps 0.85 | `a-device-open-and-one-machine` |
| 0.93, with large solar on both sides of a relay | Inverters ran all together | One of over half the battery's rating is parted as machines are | `large-inverters-on-both-sides` |

The descent now judges a fault of two phases to ground by its phase current, since that is what is claimed, and passes over a claim of nothing.

**Still open.** Of 1,040 random islands, 2 have such a state. One is short by 0.4%. In the other, inverters as large as the battery force more than its limit through it, the model's voltages reach 20 pu,
and the current jumps between neighbouring states. Adding bolted faults to the corners did not catch that, and was taken out. `TestTheCornersOfEveryIslandHold` is marked for it.

**Cost.** Of 150 random grids, the same 77 have an island. The mixed utility of seed 7 keeps its modes, and 85 rows of its table change.
