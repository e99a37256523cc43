# A waiting withdrawal closed a held feeder's section

**Found by** an independent test of switching, once, as a lead.

**How it showed.** A tie was withdrawn while a relay was silent, and waited. A crew's hold was confirmed. When the relay returned, the switchgear closed the section by itself.

**Cause.** A hold took away only the permit to close away. It cannot take away the one for home, since a withdrawal is how a held feeder gets its supply back.

**Fix.** Each grant has the number of the feeder's newest hold. A node that hears of a new one reads its switchgear, and ends any withdrawal that it then has. It also drops one that was given earlier and arrives later.
The hold's answer waits for a switch that the log has on its way home, or names it as unconfirmed. One that the log does not have so cannot close before it hears of the hold.
A withdrawal that is still being waited for gets 409, since a timeout would invite a repeat.

**Cost.** The section stays open, with an alarm, until it is withdrawn again. The hold of a lost log has that effect too.

**Tests.** `TestAHoldStopsAWithdrawalThatWaits`, `TestAHoldNamesAWithdrawnSwitchThatHasNotHeardOfIt`, `TestAHoldEndsTheWaitOfAHandOperatedWithdrawal` and the model `waiting`. The search draws this trigger, and its checker catches the planted `withdrawal-outlasts-a-hold` in a written case.

**An independent test of the fix** found two more cases. A repeat of a hand-operated withdrawal from before the hold got leave to close. And a hold that the node heard of late stopped a withdrawal that was given after it.
The grant now gives the hold's age, and the node compares that with when its order was given. A withdrawal that only the switchgear's controller has made has no date, so it still stops.
The tests are `TestARepeatGivesNoLeaveToCloseAHeldSectionByHand` and `TestAHoldThatIsHeardLateStopsNoLaterWithdrawalByHand`. The model has no times.

A second such test found the same for switchgear and for a fast trip, and that a request which had never arrived could be repeated after a hold.
See `TestWhatSwitchgearHearsLateStopsNoLaterOrder`, `TestAFastTripThatIsHeardLateStopsOnlyARequestFromBeforeIt` and `TestARequestThatNeverArrivedIsNotRepeatedAfterAHold`.
