# `rollout begin` took a relay's move in one step

**Found by** an independent test of the proofs. `plan --after` refused to move a relay to another line, but `rollout begin` took a plain plan of the same grid. No broken margin was shown.

**Cause.** Only `amend` and `plan --after` compared the relays' posts.

**Fix.** The proof of a rollout's order compares them too, between `--grid` and the new plan's grid. The test is `TestARolloutOfAPlainPlanDoesNotMoveARelay`.

**Cost.** A move takes two amendments, as the manual already said.
