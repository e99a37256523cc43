# A cancelled order came back

**Found by** the search of orders, and traced by an independent test under load. That also found the second part.

**How it showed.** A request was confirmed at one API, cancelled, and repeated at another that was cut off. The order returned with no alarm.
Apart from that, a repeated cancelling answered for the wrong one of two orders that had had its id within a second.

**Cause.** The repeat was dated by its arrival. Editions were sorted by whole seconds.

**Fix.** A request with a key is dated by its first try, as its header gives that. Editions are sorted by their first words.
Words that are given at once now have the same millisecond, which raised a false alarm in `TestOrdersAndCancellingsThatCrossEndAsTheLastConfirmedOneSays`. The giving counts as the later.

An order that outlasts its cancelling had no alarm once 16 more had ended. A book now keeps the date of the last cancelling that it has dropped, and an older order that comes after that has the alarm.
Going by any forgotten end lost: an order that waited for room had the alarm whenever many ran out together.

**Cost.** That alarm can be false, since the forgotten cancelling may have had another id. Giving the order again clears it.

**Tests.** `TestARepeatAtACutOffAPIBringsNoCancelledOrderBack`, `TestARepeatedCancellingAnswersForTheLastOrderOfItsID` and `TestAnOrderThatMayHaveOutlastedAForgottenCancellingRaisesAnAlarm`.
