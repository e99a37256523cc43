# An end overtook the order that replaced it

## The problem

An independent test of orders replaced one by the manual's steps while its feeder had no leader. The feeder was in normal for 0.6 s. An independent test of upkeep saw the same after a rollout that spanned an order's end.

## The cause

A zone got its orders one at a time, and worked out its mode after each. A cancelling went at once, and a kept order a second later. A new leader ended an order by the clock before it had heard of the next.

## The fix

- An API passes on all that a zone is owed in one message, and the zone decides once. A cancelling, a release and an order for a weaker mode each carry the protection that is owed.
- A zone with a timed order logs that it is unbriefed after a second with no majority. No clock then restores reclosing until an API says that it has passed everything on. The API must hear every zone, or most of them for 10 s.

A bounded wait would have dropped fast trip whenever the API was away too. The zone does not ask the keepers itself, since zones have no links or keys between them.

## The cost

A zone that has been without a leader, and that no API reaches, keeps its fast trip past the end. The order is shown as overdue. A quick election does not count, nor does a cut-off control room alone. The mark takes two epochs, off the path of a move.

## Tests

`TestNoEndOvertakesTheOrderThatReplacesIt`, `TestAZoneThatHadNoLeaderEndsNoFastTripUntilItKnowsWhatItMissed`, two in `protocol/gate_test.go`, and the model `owed`.
