# Two latches of `abnormal` at once left nothing declared

**Found by** an independent test, in 57 of 60 tries. Two masters latched the output on together, and both got status 0.

**Cause.** [An earlier fix](bug-scada-confirmed-abnormal-on-a-reading.md) had each declare under a new id, and then release all others of its user. Each released the other's.

**Fix.** A latch on releases only those that the log has before its own, so the last always stands. A lock would not have covered two outstations with one token. It costs nothing.

Test: `TestALatchOnOfAbnormalLeavesALaterDeclarationStanding`.
