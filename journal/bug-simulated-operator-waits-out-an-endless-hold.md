# The simulated operator waited out an endless hold

**Found by** the search, on seed 663001250.

**How it showed.** Convergence failed on a sound run, in which a hold that never ended had stopped a withdrawal.

**Cause.** The manual says to withdraw again. The simulated operator did so only once no hold stood, since the checker could not tell that order from the stopped one.

**Fix.** The operator withdraws again at once, and the history records that. The checker lets a section close under a hold only on a withdrawal that was given since the hold was.

**Test.** `TestRegressions/withdrawal-under-an-endless-hold.toml`.
