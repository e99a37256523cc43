# A reload ignored `record_days`

**Found by** an independent test of the operator's tools, on real processes.

**Showed as** days that were deleted by the old value after a longer one had been rolled out, with `reloaded` in each log.

**Cause.** An agent read the value once, at its start.

**Fix.** The recorder and the copier ask for it each time, and a reload sets it. Of the other keys, a new node, plan or kind of TLS is refused, and a new address or device gives a warning.

**Test.** `TestAReloadTakesANewNumberOfDaysToKeep`.
