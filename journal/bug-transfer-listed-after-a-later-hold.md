# A transfer was listed after a later hold of its second

**Found by** an independent test. It looked as if a tie had been closed on a held feeder.

**Cause.** The log dates its deeds to the second, and a remark has nanoseconds, so it came last.

**Fix.** A remark's place is after the last deed that its leader had recorded before it. That needs no new key. One that was slow to arrive can still be listed late within its second.

Test: `TestATransferIsListedInSequenceWithTheHoldsOfItsSecond`.
