# A killed revocation of a removed machine could not be given again

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `keys revoke` was killed just after it had taken effect. Every repeat exited with 2, and the machines' folders kept links, which `rsync` copied in place of keys.

**Cause.** The revocation made the folder forget that machine. The command also read its arguments before it tidied the folder, as did `restore`, `rollout step` and `rollout abandon`.
A repeat was refused too after `users remove`, and after a `rollout begin` that had taken up a new inventory.

**Fix.** Those commands tidy first. The manifest keeps the names of removed machines, the last person to be removed, and what the last new inventory asked for. A mistyped name is still refused.

**Cost.** The manifest gains the keys `removed` and `mended`.

**Tests.** `TestARemovedMachineCanBeRevokedAgain`, `TestARemovedPersonCanBeRemovedAgain` and `TestARefusedRepeatLeavesNoLinks`.
