# `plan --keep` proved a mode on a curve's old points

**Found by** an independent test of importing and planning.

**How it showed.** The points of a fast trip's curve were corrected in the grid. `--keep` called the plan proven, with nothing to load. The true margin was 0.123 s. Also, `--keep` and `verify` moved a relay that is blind for 800 ms and has no `accept_blind`.

**Cause.** A plan stores each group with its curve's points, flat point, reset and direction. Only the default's were compared with the new grid. `verify` never asked for a relay's pins.

**Fix.** `study.Reenter` takes only the entered values from an earlier plan, for every group that is kept. The order of loading uses the running grid's points too. `verify` refuses a mode's group on a blind relay.

**Cost.** A table that moves a blind relay now needs `accept_blind`, as the manual always said. A relay whose curve has new points is to be loaded, since its stamp covers them.

**Test.** `TestAPlanThatFollowsAnotherIsVerifiedFromItsTableAlone` changes one thing in a grid, and plans with `--keep`, `--after` and `amend`. `TestVerifyMovesNoBlindRelayUnasked`.
