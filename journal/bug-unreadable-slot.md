# One bad sector kept a zone down

**Found by** an independent test of the core.

**Showed as** an agent that exited at every start, with the other two waiting for it.

**Cause.** An error in reading a slot stopped the start, though wrong bytes in the same place did not.

**Fix.** A slot that cannot be read counts as a corrupt one: the agent raises the alarm, recovers from the others, and writes the slot whole.

**Test.** `TestASlotWithABadSectorIsReadAsADamagedOne`.
