# Three ends of orders went wrong

An independent test of orders found each.

| Problem | Cause | Fix |
|---|---|---|
| An order ran out during an island. A hold came, and the held feeder went back to normal | An end was called back only from a mode that can be ordered | The log has the count of deeds at which a switch took the zone over. A hold calls back what has run out since |
| A feeder with 32 orders reclosed when one was replaced | An order with no room was not owed, so the cancelling went alone | A cancelling carries the protection that waits for its room |
| A cancelling failed for ever beside a feeder that has only `no-reclose` | It took on the shortfall of the order that was left | It succeeds, and names that shortfall |

The first costs a byte or two in each epoch while a switch is served. The tests are in `api/ends_test.go`.
