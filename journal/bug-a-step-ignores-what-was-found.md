# `rollout step --found` ignored differences

**Found by** an independent test of the operator's tools.

**How it showed.** A read-back had a pickup of 520 A for a planned 52. The step exited with 0, if that relay's wave was not the last one or the file misnamed it.

**Cause.** Only the last step's relays were compared.

**Fix.** Every relay that was found is compared, unless its wave is yet to come. A name that the new plan lacks is refused.

**Cost.** The read-back must leave out a relay that the change removes.

**Test.** `TestAStepRefusesAnyDifferenceThatWasFound`.
