# An overdue order could not be cancelled

**Found by** the seeded search of orders.

**How it showed.** Two parted centres each gave an order with one id, in one second. The first ran out under a hold. Once the second was cancelled, every cancelling of the first was told to add the `given_at` that it had given.

**Cause.** An overdue order is spared once its id has passed to a later one, and `given_at` picked both.

**Fix.** A cancelling with `given_at` ends the overdue one if no other from that second stands.

**Cost.** None.

**Test.** `TestTwoOrdersWithOneIDFromOneSecondCanBothBeCancelled`.
