# An order at a cut-off API outlasted its cancelling

## The problem

The audit cancelled an order that only a cut-off API had, got 404, and later found it standing. A review of the manual added that a confirmed cancelling was undone in the same way if that API's clock was ahead. With the clock behind, a later order was lost.

The review also found that an order that was given while no zone had a leader never got its keepers.

## The cause

The cancelling of an unknown id left no trace. Words that had not seen each other were put in order by each API's own clock. Keepers were chosen only during the request.

## The fix

- Three zones log the cancelling of an unknown id. It has no list, and keeps no order out of any log. It only has an API give up an earlier order of that person's that no log has.
- Each view has the time on which most of its zone's clocks agree. An API whose clock differs from most zones' dates its words by theirs, and carries that time through a cut on its steady clock.
- An API looks for keepers until three logs have what it was given.

To drop every unsaved order on news of a cancelling would need no clock. But it would lose a fast trip that was given afterwards, with every clock right.

## The cost

Eight bytes in a view. A mistyped cancelling takes an epoch in three zones. A cancelling that fails between parted centres still leaves the order standing, which is the safer mode, and its answer says to repeat it. Only clocks could tell that from an order that was given after the cancelling. No alarm says so: `TestAnOrderThatOutlastsAFailedCancellingRaisesAnAlarm`. One was tried, and taken out, since it also stood against a confirmed order that had rightly beaten a failed cancelling.

## What is left

A log remembers 16 ends. An API that is cut off for longer never sees the cancelling, and delivers its order: `TestACancellingThatTheLogsForgetEndsAnOrderAtACutOffAPI`. To give up every order of that age would lose fast trips that nobody cancelled. A log of bounded size cannot tell the two apart, so the safer mode stands.

That rule was tried: an API dropped its unsaved order if a log might have forgotten an end since. The test passed, but a fast trip was lost in `TestAnOrderAtACutOffAPIOutlastsTheEndsOfOthers`. An API that keeps the cancelling on its disk could end the order later, but only by clocks, which may not end a logged fast trip. That was not built.

## Tests

Those of `api/unsaved_order_test.go`.

## Later: the alarm

The alarm is back, by a narrower rule. An order is `overdue`, with an alarm, if a log has a cancelling of its name that is dated no earlier than its last giving. An order that is given afterwards is dated later, and so raises none.
A cancelling with `given_at` is about one edition, and does not count. The alarm ends no order, so a wrong clock can cost only a false alarm, which giving the order again clears. It lasts while a log remembers the cancelling.

The 404 for an unknown id had said that a waiting order "is given up". That is false once another centre's zones have logged the order, or the logs have forgotten the cancelling. It now says that the order may yet arrive.
