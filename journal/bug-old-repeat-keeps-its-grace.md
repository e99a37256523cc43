# A repeat undid an order from just after its first try

**Found by** an independent test of the clients. It was new since eb9f02d, whose `ctl` did not repeat an order that had timed out.

**How it showed.** `ctl mode normal` waited 30 s at one API, and went to the other. It undid a fast trip that had been confirmed there 1.5 s after it began.

**Cause.** Orders that are given within 2 s may take effect in either order, and a repeat kept that right for ever.

**Fix.** A repeat that is over 2 s old follows nothing that came after its first try. `ctl` adds that refusal to its timeout.

**Cost.** An API hears of another's order up to 0.3 s late. So such a repeat is also refused if an order about the same thing came just before it: `TestAnOldRepeatFollowsAnOrderFromJustBeforeItsFirstTry`. No fix was tried. The API cannot tell just before from just after, so any allowance brings the bug back for that long.

**Tests.** `TestAnOldRepeatFollowsNoOrderFromJustAfterItsFirstTry`, and the model `used`.

**Later.** The leader can tell just before from just after. Its views already date each deed on its own clock, for the events. The API now takes the age of an order from that, less the drift, which bounds when it was certified however late the view came.
The refusal is left only within one trip of a view, or if the leader changed before the API heard of the order. `TestAnOldRepeatFollowsNoOrderThatItsAPIHeardOfLate` holds the other side.
