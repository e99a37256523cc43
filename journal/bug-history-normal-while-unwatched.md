# The history had normal, with no doubt, while an unwatched relay was on another group

**Found by** an independent test. A relay's node was down for 20 s, and a person moved the relay meanwhile. The history had `normal` until the node returned.

**Cause.** In normal, only a relay's own word makes it an exception, and that vouches only from its first reading.

**Fix.** The time between two of a relay's words has a doubt if either has it on another mode's group, and they are over 0.5 s apart.
A relay that is only silent, and is found where it was, still gives none. A doubt for every silence would cover most of a year on feeders with a dead modem.

Test: `TestNormalIsInDoubtWhileARelayThatIsThenFoundAstrayIsUnwatched`.

**Found in the first fix,** by the long tests of the history. A move by grant off such a group had the doubt too, if the two words were dated widely. An earlier answer so changed when a new leader heard them again.
A move by grant now gives none. Tests: `TestTheHistoryAgreesWithTheDevicesOwnLogs` and `TestTheHistoryIsTheSameFromEachAPIThroughRestartsLossesAndNewKeys`.
