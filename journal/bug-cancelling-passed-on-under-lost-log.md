# An old cancelling ended a fast trip under `lost-log`

## The problem

An independent test of the operator's tools restored three feeders from a backup. A fourth had kept its log, with the cancelling of an order of the backup. The three went to normal, though the order that had replaced it was lost.

## The cause

Only the cancellings on an API's own disk waited for `lost-log`. And the hold that an API places on a log that has gone back did not have that id.

## The fix

The zone decides, in `Book.PutsOff`: under `lost-log` it takes no cancelling that is only passed on. A person's cancelling still acts at once. The API's hold is now `lost-log` too, and can be placed again after its release.

## The cost

None.

## Tests

`TestACancellingInAnotherZonesLogWaitsForLostLogToBeReleased`, `TestUnderLostLogOnlyAPersonCancels`, and the model `owed`.
