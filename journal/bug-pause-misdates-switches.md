# Switches during a leader's pause were dated to its end

**Found by** an independent test of the core, in its record of events under load.

**How it showed.** With one follower down the leader was paused, and woke still in office. The fallbacks meanwhile had events up to 10.6 s late and out of order, with no doubt. After 13 s the record's `since` stayed as late.

**Cause.** A report gives a switch's age, and the leader counts that back from when it reads the datagram. It knew that this one had waited, but did not pass that on. And it took no correction once a stay was 10 s old, for fear of drift.

**Fix.** A move says how long its report may have been held up, if that is 200 ms or more, and its event then has a doubt. A correction is taken at any age, if it gains more than drift explains.

A second test found that this doubt hid the one for a switch that its node saw late. An event now has both (`TestAMoveThatWasUnwatchedAndHeldUpHasBothDoubts`).

**Cost.** On links with a round trip of 200 ms or more, every switch's event has that doubt.

**Test.** `TestAReportThatWaitedOutAPauseIsInDoubtAndIsDatedAgain`. A test of a whole cluster in virtual time was tried first and passed without the fix, since there the leader always woke deposed.
