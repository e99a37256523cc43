# An island closes its section after a hold is answered

This is open. The last search of the round found it, with seed 990071628. No fix was tried, for lack of time.

**How it showed.** With 60% loss, a hold is given at 3.9 s and the island is withdrawn at 7.86 s. The network heals at 10.34 s. The hold is answered at 10.53 s, saying that a switch had closed. The island opens at 10.72 s, and closes at home at 10.74 s.

**Cause.** Not found. The withdrawal came after the hold was given, and was saved only 0.2 s before the answer. `heedHold` stops only a withdrawal that shows by the first reading after word of the hold, while the checker dates a hold by its answer. So the node may have taken this one for a later order. We did not establish when it heard of the hold, nor whether the node or the checker is wrong.

**A possible remedy.** Stop every withdrawal that is made before the hold's answer. That is a new rule.

`TestAnIslandDoesNotReturnAfterASlowHoldIsAnswered` is expected to fail.
