# A backup from during a rollout could not be restored onto new hosts

**Found by** an independent test of restores, on real processes.

**How it showed.** The `deploy` that gives a restored folder its new hosts exited with 2.

**Cause.** During a rollout, only `rollout begin` and `amend` took a new inventory. The first needs the old plan, which a backup lacks from `change-sites` on.

**Fix.** `deploy` takes new hosts during a rollout, with either plan, by the same code as those two. It still refuses a change with no new address, which would seem done while it waited for the new plan.

**Cost.** None. `deploy --firewall` is still refused during a rollout.

**Test.** `TestDeployTakesNewHostsDuringARollout`.
