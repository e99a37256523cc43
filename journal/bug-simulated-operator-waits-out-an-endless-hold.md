# The simulated operator waited out an endless hold

**Found by** the search, on seed 663001250.

**How it showed.** Convergence failed on a sound run, in which a hold that never ended had stopped a withdrawal.

**Cause.** The manual says to withdraw again. The simulated operator did so only once no hold stood, since the checker could not tell that order from the stopped one.

**Fix.** The operator withdraws again after 3 s, and the history records that. The checker lets a section close under a hold only on a withdrawal that was given since the hold was logged.

**Test.** `TestRegressions/withdrawal-under-an-endless-hold.toml`.

**A second reader** showed that the first version was weaker. Its operator did not wait, so a switch that resumed by itself went unseen. That is now the planted bug `halted-withdrawal-resumes`.
