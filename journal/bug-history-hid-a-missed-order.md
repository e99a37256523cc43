# History and totals hid the time in which a feeder missed its order

**Found by** an independent test. A standing order was unmet at a feeder, with an alarm. Its history had `ordered` normal and no exception, and the totals had no short time.
The feeder either had no fast trip, which lasts all season, or got the order late.

**Cause.** A period's `ordered` was the mode that the log was bound for.

**Fix.** An order for fire that is in force, and asks for more than that, is what was ordered. An exception says whether the feeder lacked the mode, had a waiver, or had yet to get the order.
A line that has an order shows since when it has been in force, so the search works the late time out, and earlier records get it too. It counts from a second after the order's date, which the log has only to the second.

An order that ends before it reaches a feeder is never passed on, so that feeder's record had no trace of it. Each API now tells the feeder's leader of it, in a remark. The search of orders draws both cases.
Passing the ended order on to the log would have needed no remark, but a zone may then start it while it waits to learn whether it has missed another.

Tests: `TestAFeederThatAnOrderLeavesOutIsShortOfIt` and `TestAFeederIsShortOfAnOrderThatHasYetToReachIt`.
