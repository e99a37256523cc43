# A permit succeeded with nothing saved

## The problem

An independent test of load got 200 for a permit, and a live zone then showed the site's older output.

## The cause

A permit failed only if the site's limit was too low, so that a dead zone would hold no site back.

## The fix

It gets 504 `not_saved`, as a status does, and the error gives the limit. The site is still not held back.

A transfer that needs no mode still succeeds once its promise has run out, with `"saved": false`. A failure would tell its crew that the tie may not close.

## The cost

A client whose zone is down now reads its limit from the site, or from the error.

## Tests

`TestAPermitThatNoZoneHasSavedIsNoSuccess`.
