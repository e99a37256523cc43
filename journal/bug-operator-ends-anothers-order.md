# An operator ended another person's order

## The problem

A review of rights found that any operator could cancel an order whose time was up, though it still guarded a crew. They could also end any hold or order that had no name, and release `lost-log`.

## The cause

Rights were decided in four places. One branch of a cancelling checked no owner, and two took an empty name for everybody's.

## The fix

`ledger.MayEnd` decides for every hold and order. What has no name is the shared token's. `lost-log` is reserved for supervisors, as `begin` is.

## The cost

An operator can no longer release `lost-log`, or end what a script gave with no name.

## Tests

`TestAnOperatorCannotCancelAnothersOrderThatHasRunOut` and `TestAnOperatorEndsNothingThatHasNoName`.
