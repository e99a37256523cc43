# A plan with no direct change reclosed between its fast trips

## The problem

A review of crossings found that such a feeder went from one fast trip to the other through normal. If writes failed it reclosed twice, and the order had to be repeated.

## The cause

The zone made for the ordered mode by the only way that its plan proves.

## The fix

It keeps the fast trip that it has. The order is unmet, and the alarm, the answer and the preview say why. The model of crossings is unchanged, since it has no such plan, and the rule only leaves moves out.

## The cost

To reach the other fast trip, a person must order normal first, or roll out a plan with the direct change.

It also keeps a fast trip when `no-reclose` is ordered, even past its end: `TestAFastTripThatHasEndedGivesWayToNoReclose`. The way through normal, which it used to take, recloses. It leaves one only for a mode that stops a device which still recloses.

## Still open

Staying is not safe if the feeder is in `no-reclose` and a fast trip is ordered, or if a tie has been closed by hand. So it goes through normal, and an earlier plan's `fast-trip-head` then takes the restoration that recloses.
The fast trip that a feeder keeps may also be the slower of its two. See `TestAPlanWithNoDirectChangeReachesAFastTripWithoutReclosing`, `TestAPlanWithNoDirectChangeServesATieWithoutReclosing` and `TestAPlanWithNoDirectChangeReachesItsOtherFastTrip`.

A zone may take only a way that its plan proves, so the cure is a new plan. `plan --keep` gives most earlier plans the direct change. A fast trip whose order extends that of `no-reclose` has not been tried. Only an engineer's own table has both.

Two fixes have been worked out from the code, but neither has been built:

- `verify` could prove a fast trip whose order extends that of `no-reclose`. The reverse would beat fuses that `no-reclose` must wait for. It adds waves to the fast trip, and `haltedOn` and `OwnPaths` assume that the shorter order is `fast-trip`'s.
- A tie could lead through normal to `fast-trip`, and on to its restoration. The feeder would then reclose only on the way, but the closed tie would wait longer for its groups. Changing `Extends` to `Crosses` in `ModeFor` is not enough, though the marked test asks no more: once in normal, the zone would choose the ordinary restoration again.

## Tests

`TestAFastTripGivesWayToNoRecloseWithoutReclosing` and `TestAFastTripThatEndsOverAnOrderForNoRecloseLetsNothingReclose`.

`TestAnEarlierPlanChangesFastTripWithoutReclosing`. It used to require that the feeder gets there by itself, which no proven way allows without reclosing. It replaces the tests of turning back from normal on such a plan.
