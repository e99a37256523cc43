# A timed end restored reclosing on a held feeder

## The problem

An independent test of orders gave a feeder timed orders for both fast trips, with one end. They ran out while a relay was silent, and a crew held the feeder. When the relay returned, the held feeder went to normal.

## The cause

A hold called back only the last order to run out, and only if the feeder was in that order's mode. The last was the one that had lost.

## The fix

`callBack` asks about the feeder first: are its relays still in a mode that limits reclosing, which nothing orders any longer? It then looks at every order that has run out since a person last ended one. It prefers one for the present mode, and takes any other if the feeder would reclose without it.

An order that a person cancelled after it had run out is no longer called back.

## The cost

None.

## Tests

`TestAHoldCallsBackTheOrderThatWonThoughAnotherEndedLast` and `TestAHoldCallsBackNoOrderOfAnEarlierDay`.
