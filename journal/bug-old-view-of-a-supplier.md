# An old view of a supplier showed that it had stopped reclosing

**Found by** an independent test. The supplier's views waited in a queue. Ten seconds after its order was cancelled, `ctl unprotected` still said that no line which it fed could reclose.

**Cause.** A supplier counted as live if any view had lately arrived.

**Fix.** Suppliers are judged by the same reading as the feeder, and a reading of one feeder asks them too. The alarm goes by recent views that were not held up.

**Cost.** A reading of a feeder waits for its suppliers while a tie may be closed.

Test: `TestAnOldViewOfASupplierDoesNotShowThatItHasStoppedReclosing`.
