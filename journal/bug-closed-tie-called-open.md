# An alarm called a live line dead

**Found by** an independent test of connectors.

**How it showed.** Switchgear took a closing, and its link failed. The alarm said that it "has not closed again", and the order's answer that it "has not closed yet".

**Cause.** Both gave the last position that was read as the present one.

**Fix.** The alarm says only what is known, and an order for switchgear that cannot be read says that it may have closed.

**Test.** `TestASwitchThatMayHaveClosedIsNotCalledOpen`.
