# A tie made a feeder in `fast-trip-head` reclose

## The problem

An independent test of switching closed a tie by hand beside a held feeder in `fast-trip-head`. The feeder went through normal to the ordinary restoration, though its plan had one in which nothing recloses.

## The cause

`ModeFor` looked only for a mode that starts from the present one.

## The fix

It also takes one that starts from `fast-trip`, if the present mode has a direct change to that. The zone crosses to `fast-trip` first.

## The cost

None.

## Tests

`TestATieThatIsClosedByHandMakesNoFeederInFastTripHeadReclose`.
