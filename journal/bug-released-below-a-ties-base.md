# Released relays stayed below a tie's base

**Found by** the search, on seed 82067493.

**Showed as** a feeder that stayed cut off for good. People had put its relays on normal's groups during a restoration in fast trip. An island formed as the tie was withdrawn, and releases then moved nothing.

**Cause.** A released relay may use only orders that are proven as the switches stand, and the closed island ruled out fast trip's. The relays lay at the start of the island's order, so the rule
took them "back" by that, to where they already were. That rule takes every order to start from normal. A tie's order on a fire day starts from fast trip, so its change never closed.
The tie therefore stayed locked out, and that kept the island from going home.

Reading the rule showed two more ways in. A bypass can rule out fast trip and not the tie's mode. And a tie that is closed by hand on a feeder in normal left relays on fast trip's groups for good.

| Option | Result |
|---|---|
| Go straight once there is nothing left to undo | Not built. Modes share groups, so the first straight move lies on the island's order again, and is undone |
| Let the log drop the tie's change, and leave fast trip from where the relays are | Not built. It saves the way up and down, but the log would change mode while no relay is known to be at an end |
| **An order that is in use brings its base's** | Built. In the seed the relays reach fast trip in 92 ms, and the tie is home 64 ms later |

Fast trip's order is not proven under an island. Nor are normal's groups, and a zone's own relays take the same way to an island's mode.
The served tie still rules its base out while it may be closed, since fast trip's pickups do not allow for its load. Relays then go straight, as they did before.

**Tests.** `BASE_IS_ON_THE_WAY` in `models/release`, `TestAReleasedRelayGoesByABaseThatIsRuledOut`, and `TestAFeederLeavesAFireDayTieFromNormalsGroupsUnderAnIsland`. The bypass is only in the model.
