# Wrong answers after a lost one

## The problem

Independent tests of the core and of the clients found four.

- `ctl` said "refused" for an order that its first API had carried out, since the second refused its token.
- An order for a mode succeeded with no relay read, since it was taken for the repeat of one that had timed out.
- An order with `--until +90m` could not be repeated.
- A stream that dropped before its first event had no id to resume from.

## The cause

Each forgot that an earlier try might have got further than its answer showed.

## The fix

After a try that may have been sent, an API's own refusal is reported as `not_certified`. An order for a mode is a repeat only by its key. `ctl` gives the fixed time to repeat an order with. A stream begins with an id.

## The cost

A repeat of an order for a mode that has no key is logged again.

## Tests

Those in `api/failover_test.go`, `TestAnOrderThatFollowsOneThatTimedOutHasEveryRelayReadAgain` and `TestAnOrderWithARelativeTimeSaysHowToRepeatIt`.
