# One ignored pulse kept an order from being sent for 30 s

**Found by** an independent test of the fixes to devices.

**How it showed.** Switchgear acknowledged a withdrawal and ignored it. Two more were never sent, and the tie closed.

**Cause.** An accepted request that had not shown was always taken to be slow, and no copy was sent.

**Fix.** That holds only for the order that sent it, and only where a reading may be a stored one.

**Cost.** The first copy may still be held, so the opposite order is not confirmed for 30 s.

**Test.** `TestAnIgnoredRequestIsSentAgain`.
