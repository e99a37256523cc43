# A waiver outlasted its cancelling by a wrong clock

## The problem

A review of the known limits listed this. A waiver waits at a cut-off API whose clock is ahead, and is cancelled at another. It is delivered later, and ends a fast trip.

## The cause

The two APIs' clocks decided which word came last.

## The fix

An API drops an unsaved waiver on hearing of any cancelling of its name that it had not seen.

An order for fast trip still goes by the clocks. The same rule would drop one for an earlier cancelling that had also failed, and so take protection away with no clock wrong. A waiver that other zones have saved goes by the clocks too.

## The cost

None.

## Tests

`TestNoClockKeepsAnUnsavedWaiverPastACancellingThatItNeverSaw`.
