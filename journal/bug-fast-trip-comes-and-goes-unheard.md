# A fast trip that came and went unheard stopped no request

**Found by** an independent test of switches' orders.

**How it showed.** A tie's node was cut off with a request waiting. Fast trip was ordered and ended. The tie closed by itself when the link healed.

**Cause.** A grant said only whether a mode for fire was ordered just then.

**Fix.** It also numbers the newest such order, as it does holds. The model has this as `ENDED_FIRE_IS_TOLD`. A log that has forgotten the order, behind many later ones, no longer tells of it.

**Cost.** One number in each grant to a switch.

**Tests.** `TestAFastTripThatCameAndWentUnheardStopsARequest`, `TestAFireOrderThatIsOverStopsAnEarlierRequest`.

**An independent test of the fix** found two more ways. The node had last heard of an earlier fast trip, or it had restarted, and so took everything in its first grant for old.
A first grant now stops an order that its ages show to be older. See `TestASecondFastTripThatWentUnheardStopsARequest` and `TestWhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest`. The model has one fast trip, and no ages.

**A second such test** found that this declined a new request after a blackout, since a restarted agent dates every old deed to its start. A grant now says which ages are true, and a first grant stops nothing by the others.
It also found that a waiting withdrawal was missed, and a second fast trip that still stood. See `TestWhatEndedBeforeABlackoutStopsNoRequestAfterIt`, `TestAHoldThatARestartedNodeHasMissedStopsItsWithdrawal` and `TestASecondFireOrderStopsARequestThoughTheFirstWasNotHeardToEnd`.

**Left,** with no fix tried: the forgotten order, in `TestAFastTripThatItsLogHasForgottenStopsARequest`. The same happens if the node restarts before the request, and the agents after the fast trip.
