# A rollout asked for a waiver that the API refused

An independent test had a feeder in `fast-trip`, which it could keep through the change of plan, and an order for `fast-trip-head` scheduled for the next week. The first step demanded a waiver. The API refused one, since the feeder might stay.

The step excused another order only once it had started, and the API refused a waiver in any kept mode. Both now ask `Gate.StaysForFire`. Such a feeder needs no waiver, and gets none.
Allowing the waiver instead would have restored reclosing for nothing. A feeder in a kept mode of the utility's own may now have one, since the step still asks for it there.

An independent test of that fix found that the agents now stopped without a word about a fast trip that was due in 45 s. The step now waits for an order that is due within the hour, as `can-stop` does.

Tests: `TestAFeederThatStaysInFastTripNeedsNoWaiverForAnotherOrderToCome` and `TestARolloutWaitsForAnOrderThatIsAboutToStartOnAFeederThatStays`.
