# A repeat revived a hand-operated request that a hold had stopped

**Found by** an independent test of switches' orders.

**How it showed.** A request timed out, and a hold came and went. The client's repeat, with the same key, got leave to close.

**Cause.** At a hand-operated switch, any request counted as a new order.

**Fix.** One whose key or date shows it to be from before the hold stays declined. One with neither is a new order, since its operator is still asking and closes the switch themselves.

**Test.** `TestARepeatRevivesNoHandOperatedRequestThatAHoldHasStopped`.

**An independent test of the fix** found that it needed the first try to have arrived. Every request is now compared with the newest hold. The same test closed a held section with an undated repeat of a withdrawal, so the API now dates that by its key.
See `TestARequestByHandThatNeverArrivedIsNotRepeatedAfterAHold` and `TestAnUndatedRepeatOfAWithdrawalThatNeverArrivedClosesNoHeldSection`.
A second such test found that the old repeat then spoilt another person's newer order. It now changes nothing there: `TestARepeatFromBeforeAHoldSpoilsNoLaterOrderByHand`.
