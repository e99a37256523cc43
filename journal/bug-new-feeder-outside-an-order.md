# A new feeder was outside an order for all, with no alarm

## The problem

A review of the known limits listed this. A feeder that was added during a fire season stayed in normal, while the order that had been given with `--all` was shown as met.

## The cause

An order kept its list, and not that the list had meant every feeder.

## The fix

The order keeps that too. It is unmet on a newer feeder, with the usual alarm, until that has an order for the same mode. The list does not grow by itself, since its giver may have no right to the new feeder.

## The cost

One bit in the log. Orders that an earlier version took do not have it.

## Tests

`TestFeedersGoAndComeWhileTheOthersStayInFastTrip`, which had required the order to be met.
