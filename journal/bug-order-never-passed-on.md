# An order that stood was never passed on

## The problem

An independent test of orders let 16 orders run out while their feeder had no leader, and gave another meanwhile. The feeder never got it.

## The cause

A book that remembered 16 ends doubted every order that was given before the first of them, even if it had dropped nothing.

## The fix

The oldest end that a book keeps has the latest time of giving of any that it has dropped. Only orders no later than that are doubted. Ends that an earlier version logged keep the old guess.

## The cost

A few bytes in a log.

## Tests

`TestAnOrderThatWaitsForRoomIsPassedOnThoughManyEndAtOnce`.
