# A client was shut out by its API, or by another client

## The problem

A review of the known limits listed both. `ctl` stayed with an API that heard any zone at all, and so could not order the others. And one script's flood of holds got a crew's hold refused as `busy`.

## The cause

Readiness is one answer for all zones, and holds had one queue for all clients.

## The fix

After an order has timed out, the client asks each API which zones it does not hear, and repeats the order, with its key, where more are heard. Each person, and each machine with the shared token, now passes a queue of its own before the common one.

## The cost

The first wait is still spent. A failed order takes up to 1.5 s longer for each API, and a second wait if one hears more.

## Tests

Those in `api/fairness_test.go`.
