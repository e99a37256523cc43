# A lost log dropped a fast trip during an island

## The problem

An independent test of the core ordered fast trip with no id, let the feeder's island form, and wiped two agents' disks. After `begin` and the island's return, the feeder reclosed with no alarm.

## The cause

A new log kept an order with no id only beneath a standing order. Otherwise it took the order from the relays, and an island's groups show none.

## The fix

A new log always has the order that the API or a surviving disk remembers. If the relays are found in a switch's mode, a remembered order for fire stays.

## The cost

An old disk can bring back a fast trip that had been ended, on a feeder that is in an island or on a tie.

## Tests

`TestAFastTripOutlastsALogThatIsLostInAnIsland`.
