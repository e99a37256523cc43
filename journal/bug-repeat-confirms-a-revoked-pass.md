# A repeated pass was confirmed after its revocation

**Found by** an independent test of the core, as a lead from reading.

**Showed as** 200 and a digest, for a relay that had no pass.

**Cause.** A repeat of an order that has timed out waits for that order. The leader had logged it, and revoked it since.

**Fix.** Such a repeat gets `superseded`. Giving it afresh was rejected: a retry would then undo a revocation that nobody had seen.

**Test.** `TestARepeatOfAPassThatHasBeenRevokedIsNotConfirmed`, in virtual time only.
