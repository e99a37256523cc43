# An order "until 9999" stopped a feeder's record

**Found by** a review of bad input, on real processes.

**How it showed.** An order ended at `9999-12-31T23:59:59-08:00`. The API's readings then had status 200 and no body, and the feeder's leader wrote no more record, even after the order was cancelled.

**Cause.** The time was checked in its own offset. In UTC it is in the year 10000, which Go's JSON refuses. The recorder tried the same lines for ever, and the API dropped the error after it had sent its status.

**Fix.** `node.Bounded` gives the nearest time that JSON can hold. It is applied where the API reads a time, and where one is read from a log, so a log that has such an order already recovers.
The order is not refused, since it is a common way to write "for ever", and was accepted before.
The API encodes an answer before it sends the status. A history that cannot be encoded is broken off, and such an event is a `gap`.

Leaving one line out of the record lost: the epoch before it would have seemed to stand. No line can fail to encode now, since its other times come from the kernel's clock.

**Cost.** One more copy of each answer.

**Tests.** `TestAnOrderForEverIsShownAndRecorded` and `TestEveryTimeThatALogMayHoldCanBeRecorded`.
