# f9ef0a8's record showed a fast trip with no doubt

**Found by** a review of the manual's limits.

**Showed as** `fast-trip` with no doubt, also for a feeder that had a relay bypassed.

**Cause.** That release recorded no bypasses, and a search took the mode's terms from the plan.

**Fix.** An answer that rests on the plan's terms has a `doubt` which says so. What was never recorded cannot be had back.

**Cost.** All of that release's times in an operator's mode have that doubt.

**Test.** `TestAnEarlierReleasesRecordOfFastTripOutlastsItsPlan`.
