# A hold was still recorded before it was asked for

**Found by** taking an excuse out of the audit, which skipped 150 ms round each order across machines, and asking what the [first fix](bug-record-wrong-without-doubt.md) had left.

**How it showed.** The agents' clocks were 76 ms behind, and the API had been down for 30 s. It started and placed a hold at once. The record then had the feeder held 17 ms before the request, and not `held_unknown`.

**Cause.** The allowance for the API's clock came from its polls. The first poll of a new start cannot be timed, so an order could be certified before any reading, with no allowance.

**Fix.** Every order carries the API's clock, as a poll does. A leader that still has no reading, as on a very slow link, allows all by which two clocks that agree can differ.
The audit allows nothing, so `attend` must run on the API's host. That has not been run across machines.

**Cost.** Seven more bytes in an order. With no API heard, holds and the mode are unknown for 0.5 s on each side of a change. A term's first epoch is spared, since an order that outlives its leader is repeated to every agent.

**Left.** An API's clock that is further out than that, and cannot be read, is one of [the clocks that no node can check](what-the-log-cannot-know.md#all-clocks-are-wrong-alike).

**Tests.** `TestAHoldThatFollowsTheAPIsStartIsNotRecordedBeforeItWasAskedFor`, `TestAnAPIsClockThatIsNotHeardMayDifferByAllThatAgreeingClocksDo`.
