# Clients starved each other, and themselves

**Found by** an independent audit, and a test of partial failures.

**Showed as** two clients that overtook each other's reports for ever; a flood for one site that held up the rest; and, on slow disks, repeats of which none was confirmed.

**Cause.** Each request went to its node at once, as a new order.

**Fix.** A site has one status on its way and one waiting, and a third supersedes the waiting one at once. A repeat of an order that is not yet confirmed goes on
with that order's number. Retrying after `superseded` was rejected, since it lets an older report undo a confirmed one.

**Cost.** A status can wait up to 2 s behind another of the same site that is not being saved.

**Tests.** `systemtest/orders/rivals_test.go`.
