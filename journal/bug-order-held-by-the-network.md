# An order that the network held through a lockout counted as new

**Found by** an independent test of the switches.

**How it showed.** `ctl withdraw` could not reach the API. Meanwhile the switch locked out and was reset. The order then arrived, and closed it.

**Cause.** The API dated an order by its arrival.

**Fix.** A client says when it gave the order, counted from the arrival of its last ticket. The API knows when it issued that, so the date needs no common clock, and errs
only towards too early. The ticket alone would not do: `ctl` fetches one through the same network, and repeats an order that is refused as late.

**Test.** `TestAnOrderThatTheNetworkHoldsThroughALockoutIsDropped`. **Cost.** One header.

**A wrong first try.** The ticket was made as a request arrived, so an answer that had waited 6 s aged the next order by as much, and a sound one was dropped.
It is now made as the answer leaves (`TestAnOrderIsNotAgedByTheWaitForTheLastAnswer`).

**Left open.** Nothing in a request with no date shows its age, and refusing those would break every program that follows the released docs
(`TestAnOrderWithNoDateThatTheNetworkHoldsThroughALockoutIsDropped`).
