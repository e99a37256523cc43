# `RecordBehind` ended before a new agent had the older days

**Found by** an independent test of the core, as a lead from reading.

**Showed as** no alert while a new agent still lacked a file that only copies held. The manual lets the next disk be replaced then.

**Cause.** The walk through others' copies waits for the originals, 10 s at a time, and counted as behind only after 5 s of its own fetching.

**Fix.** A first walk that has had to wait counts as behind until it ends.

**Cost.** If its peer dies meanwhile, the alert lasts until that is back.

**Test.** `TestANewAgentIsBehindUntilItHasWhatNoOriginalHas`, in virtual time only.
