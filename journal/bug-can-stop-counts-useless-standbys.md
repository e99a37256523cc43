# `can-stop` counted standbys that would never take over

Found by an independent test, on the real programs.

## How it showed

It said that a field server could stop when the standbys were fenced, when their leaders did not know of them, and for up to 4 s after the other server had stopped. No machine had a trouble, and a scheduled fast trip was missed.

## Cause

"Can take over" had three tests. `can-stop` sent a probe, which is answered below the node's protocol, and trusted a serving node until it was called silent. `ctl machines` counted any node that did not serve. Only the leader asked for what a takeover needs.

## Fix

All go by the node's answer to its leader. `can-stop` sends the leader a `NodeCheck`, and counts only answers that follow it. The view says how each spare stands, and one that is silent or unknown to its leader is a machine's trouble, which has an alert.
The leader repeats an unanswered call after 250 ms, and then ever more slowly, so that one lost datagram raises nothing.

Ages in the view lost to a message of its own: they would change every view, and so undo `Unchanged`.

At first the check had half of the wait, and each repeat of the question started it again. An independent test found that it always refused at 0.45 s a hop.
It now has the whole wait, the leader says when a node has had its time, and a check that is cut short is `unknown`. Test: `TestCanStopCountsOnStandbysOverSlowLinks`.

## Cost

`can-stop` takes up to 0.2 s longer. `standing_by` leaves out a new leader's spares for a second.

Tests: `TestANodeCheckCountsOnlyAnswersThatFollowIt`, `TestAFencedStandbyIsNotCountedOn` and `TestCanStopDoesNotCountOnAServerThatHasJustStopped`.
`TestAStandbyTakesOverInMidChange` used to watch for a datagram from the restarted node in a window. That now comes before the window, so the test asks the leader's view.
