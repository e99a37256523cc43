# A restart dropped the later order, and kept the older

**Found by** an independent test of the fix for [lockouts that a restart hid](bug-restart-hides-a-lockout.md), which caused it.

**How it showed.** A transfer had stalled at home, and its gateway died. `ctl withdraw` waited for it. The new life answered `not_taken`, and then closed the tie on the logged request.

**Cause.** That fix drops an operator's order from before the first reading, since a lockout may have come and gone. But an unused order in the log goes on, and it is older still.

**Fix.** Where a logged order goes on, the restart voids no later one. An opposite order that is already waiting is written to the controller before any move.
If it arrives only afterwards, the switchgear goes back to where it was found, which is all that such an order can ask.

**Options.** Taking any early order that moves nothing loses the race if the section opens before its next repeat. Halting the logged order would then leave load cut off.

**Test.** `TestAnOrderThatOutlastsARestartIsStillUndoneByALaterOne`.
