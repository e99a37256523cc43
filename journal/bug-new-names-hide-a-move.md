# New names hid a relay's move

**Found by** following a lead from an independent test of the proofs. With every bus renamed, `amend` took a relay to another line in one step.

**Cause.** A move was known only by finding the old bus in the new grid, or the new one in the old.

**Fix.** A relay whose post has new names has also moved if any bus, line, relay, load or site that keeps its name has changed sides of it. The test is `TestNewNamesHideNoMoveOfARelay`.

**Cost.** Renaming a relay's bus, and hanging something on its other side, takes two changes.

**A lead that is no bug.** `rollout begin` takes a `--grid` in which a relay has moved already. That flag states how the grid is, the order is proven on it, and `begin` names what the move broke.
To refuse would leave those flaws in force, or send the operator to an amendment that is proven on a grid that is gone. See `TestARolloutOnAGridWhereARelayHasMovedNamesWhatThatBroke`.
