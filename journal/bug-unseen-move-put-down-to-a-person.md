# The record put an unseen move down to a person, at a guessed time

**Found by** an independent test of the core, on real processes.

**Showed as** `moved_by: person` with `since` 9 s late and no doubt, after a gateway's link to its relay was down for 20 s of a visit. In one case the relay had fallen back by itself.

**Cause.** Local control at either end of a gap in the readings was taken to explain a move within it. The time was the middle of the gap.

**Fix.** Such a move is `unknown`, as any other after failed readings. `since` is then the reading's time, in the record and in the relay's view, and the event keeps its estimate with a doubt.

**Test.** `TestAMoveThatNoReadingSawIsNotPutDownToAPerson`.
