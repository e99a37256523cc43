# Two quick elections put a timed end off

The audit's `order timed` failed in both layouts: with no API running, a feeder kept its fast trip past the order's end.

My first guess was that the audit killed a leader while the last was still recovering, and so stopped the zone. Waiting for the agents changed nothing, and the audit is as it was.
The logs showed two elections 150 ms apart, each with about 10 ms and no leader. A new leader dated the gap from its predecessor's last word, but only if that one had led for a second.
Otherwise it assumed a long gap, and waited for an API.

A short-lived leader may itself have followed a long gap, so its last word is not enough. But its first epoch says so, as `Unbriefed`. So its last word now counts once the new leader's log has that epoch.
Remembering the last leader that had led for a second would not do: the second election is often won by the agent that has just restarted, and remembers nothing.

That alone hid a real gap, as a second reader found. Leaders that each send their first epoch and die can follow one another for any time, and none takes an order.
So the short-lived leader counts only if the last entry known to be committed is its own, or of the term before its own. Asking for its own would be simpler, but a follower can hear of a commit 450 ms late.

Tests: `TestTwoQuickElectionsDoNotPutATimedEndOff`, `TestALeaderWhoseEpochsAreLostHidesNoTimeWithoutOne` and `TestARunOfLeadersThatCertifyNothingIsATimeWithoutOne`.

The same audit's `rights` found that someone who may not cancel an order could be told `late`, and so to repeat it. The right is now judged first: `TestALateCancellingWithNoRightIsToldOfTheRight`.
`others run on` failed too, for [another reason](bug-a-trial-never-ends.md).
