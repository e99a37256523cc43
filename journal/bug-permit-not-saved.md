# A permit succeeded with nothing saved

## The problem

An independent test of load got 200 for a permit, and a live zone then showed the site's older output.

## The cause

A permit failed only if the site's limit was too low, so that a dead zone would hold no site back.

## The fix

If the site's zones have leaders, it gets 504 `not_saved`, as a status does, and the error gives the limit.

It still succeeds, with `"saved": false`, if a zone is down or the site's promise has run out. A first fix failed those too, and the audit showed that this breaks P6. A transfer that needs no mode succeeds in the same way once its promise has run out.

## The cost

None.

## Tests

`TestAPermitThatNoZoneHasSavedIsNoSuccess`.
