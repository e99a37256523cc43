# A cancelling picked the wrong orders of a reused id

## The problem

An independent test of orders cancelled tomorrow's `fire-day`. That also ended today's, which was overdue and guarded a crew. A review found that one person's unfinished cancelling got another's refused, or let a third succeed while the order stood.

## The cause

A cancelling took every edition of the id that concerned any zone, whoever owned it, and dropped a refusal if it had anything to send.

## The fix

A cancelling picks only editions that its author may end. It leaves out an overdue one once the id has passed to a later order, and says where that still stands. `given_at` picks it on purpose, and the console's button sends that.

A second plain cancelling gets `which_order`, and so, after a test of this fix, does one that comes after the later order's end. That is since a repeat must not end the crew's guard. Refusing the id instead would have delayed today's protection for yesterday's sake.

## The cost

One parameter and one code more.

## Tests

`TestCancellingAReusedIDLeavesTheOrderThatGuardsACrew` and `TestAnUnfinishedCancellingHasNoBearingOnAnothersOrderOfItsID`.
