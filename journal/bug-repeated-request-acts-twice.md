# A repeated request acted twice

## The problem

An independent test of load and a review found four such requests. One `ctl cancel` went to a second API, and ended an order that had been confirmed meanwhile. A repeated order undid its cancelling. An order for normal undid a later fast trip, and a reinstatement undid a later bypass.

## The cause

In each case the key from `Epochrelay-Order` never reached the log. Standing orders and reinstatements dropped it, and an order that followed one that had timed out was swapped for that.

## The fix

- A standing order's words have the keys of its givings and cancellings. A known key only finishes its delivery.
- A cancelling that `Epochrelay-Given` dates over 2 s before an order does not end that, even at an API that does not know its key.
- A key that was cancelled is spent in every edition of its name. A test of this fix had repeated one at an API that drew a new edition. An order of an earlier version is known by its edition, which came from its key.
- A request joins an unconfirmed one only if it has no other key.
- A reinstatement's first step has the key, and a later bypass supersedes it. A bypass that is repeated after a reinstatement no longer answers that the relay is out.

## The cost

None on the path of a move. A client that reuses one text for two cancellings of an id gets `superseded` for the second.

## Tests

Those in `api/once_test.go`, and the model `words`.
