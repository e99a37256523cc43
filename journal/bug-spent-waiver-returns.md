# A waiver that had ended took a feeder out of fast trip

**Found by** two independent tests, of backups and of repeats.

**How it showed.** A backup had a waiver whose rollout was then abandoned. After a restore, the feeder went from fast trip to normal under `lost-log`. An old repeat of a cancelled waiver did the same, once 17 other orders had ended.

**Cause.** Where an order's end may be lost, the order stood. That is the safe choice only for an order that protects.

**Fix.** A zone that is found with reclosing limited starts no waiver until `lost-log` is released, or a person gives the waiver again. The repeat of a standing order that is not for fire gets `superseded` if a log may have forgotten an end since its first try.

**Cost.** A rollout that was restored before its waiver had acted waits for a person.

**Tests.** `TestUnderLostLogOnlyAPersonWaivesAFastTrip`, `TestAnOldRepeatForNormalFollowsNoCancellingThatIsForgotten`, and the model `waiver`.
