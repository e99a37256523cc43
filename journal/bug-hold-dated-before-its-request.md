# A hold's event was dated before its request

**Found by** an independent test under load.

**How it showed.** After a brief cut with an election, the event was 0.5 s early, with no `doubt`.

**Cause.** A deed of an earlier leader has no time, and took that of the first switch that the API had missed.

**Fix.** After an election it is dated to when the API learns of it. It costs nothing.

**Test.** `TestAnotherLeadersHoldIsNotDatedByAnEarlierSwitch`.
