# A plan with no direct change reclosed between its fast trips

## The problem

A review of crossings found that such a feeder went from one fast trip to the other through normal. If writes failed it reclosed twice, and the order had to be repeated.

## The cause

The zone made for the ordered mode by the only way that its plan proves.

## The fix

It keeps the fast trip that it has. The order is unmet, and the alarm, the answer and the preview say why. The model of crossings is unchanged, since it has no such plan, and the rule only leaves moves out.

## The cost

To reach the other fast trip, a person must order normal first, or roll out a plan with the direct change.

The way through normal remains where staying is not as safe, or is not what was asked: from `no-reclose` to a fast trip and back, and onto a tie.

## Tests

`TestAnEarlierPlanChangesFastTripWithoutReclosing`. It used to require that the feeder gets there by itself, which no proven way allows without reclosing. It replaces the tests of turning back from normal on such a plan.
