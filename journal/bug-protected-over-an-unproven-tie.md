# A feeder that was fed through an unproven tie was called protected

**Found by** an independent test. The plan refused a tie, which was closed all the same and reported with `--already`. The supplier was in normal, and its reclosers cleared the fed lines.
An order for fast trip finished as `fast-trip`, SCADA had `achieved`, and the totals counted the time. Only `ctl unprotected` disagreed.

**Cause.** Seven functions worked out what a feeder has, and each knew an exception that the others lacked. Two knew of a switch in force without its settings, and the mode was judged by neither.

**Fix.** `achieved.Judge` takes the evidence, and gives the mode and its shortfalls, live and from the record. `achieved.Uncovered` says which switches are closed without their settings, and each counts as a declaration does.
`picture.Zone.Evidence` is the only place that says whether a relay can be counted on to be on a group. A hold goes by it too, and so is no longer confirmed on wrong settings, or on a reading that nothing vouches for.
The leader puts the uncovered switches into each epoch's line, under a new key.

**What lost.** Adding the tie's name to the ids under `abnormal` needed no new key. But the answer would then say that somebody had declared it, and tell the operator to release an id that does not exist.
A shortfall with the code `switch` would have left the mode as `fast-trip`.

**Cost.** Both feeders of such a tie are `partial`, in normal too.
An earlier release's record does not say where the switches stood. Its fast trips have a doubt on a feeder whose plan refuses a tie or an island. Any other switch takes the log out of fast trip as it closes.

Tests: `TestAFeederThatIsFedThroughAnUnprovenTieIsNotProtected` and `TestAModeThatWasRecordedWithoutItsSwitchesHasADoubtBesideARefusedTie`. `TestADayOfProtection` holds every such answer against the devices and a tie, on random days.
