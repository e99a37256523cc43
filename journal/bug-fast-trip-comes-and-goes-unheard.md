# A fast trip that came and went unheard stopped no request

**Found by** an independent test of switches' orders.

**How it showed.** A tie's node was cut off with a request waiting. Fast trip was ordered and ended. The tie closed by itself when the link healed.

**Cause.** A grant said only whether a mode for fire was ordered just then.

**Fix.** It also numbers the newest such order, as it does holds. The model has this as `ENDED_FIRE_IS_TOLD`.

**Cost.** One number in each grant to a switch.

**Tests.** `TestAFastTripThatCameAndWentUnheardStopsARequest`, `TestAFireOrderThatIsOverStopsAnEarlierRequest`.

**An independent test of the fix** found two more ways. The node had last heard of an earlier fast trip, or it had restarted, and so took everything in its first grant for old.
A first grant now stops an order that its ages show to be older. See `TestASecondFastTripThatWentUnheardStopsARequest` and `TestWhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest`.

**A second such test** found that this declined a new request after a blackout, since a restarted agent dates every old deed to its start. A grant now says which ages are true, and a first grant stops nothing by the others.
It also found that a waiting withdrawal was missed, and a second fast trip that still stood. See `TestWhatEndedBeforeABlackoutStopsNoRequestAfterIt`, `TestAHoldThatARestartedNodeHasMissedStopsItsWithdrawal` and `TestASecondFireOrderStopsARequestThoughTheFirstWasNotHeardToEnd`.

**A third** found that the numbers came from notes that the log forgets. A forgotten order stopped nothing, and the second of two passed for a new one. An age was lost after 33 deeds, or a restart.
The log now keeps the numbers of its last hold and its last change to a mode for fire, and a switch's node stores the last that it has heard. A second order for the mode that stands stops nothing.
That costs the node one write for each. See `TestWhatItsZoneHasForgottenStopsARequest`, `TestForgettingOneOfTwoFastTripsStopsNoLaterRequest`, `TestAnOrderForTheFireModeThatStandsIsNoNewOne` and the model `ages`.

**Left:** a node that has lost its folder, and whose agents restart too, before it has heard them: `TestAHoldStopsARequestThoughItsNodeIsNewAndItsAgentsRestart`. It hears the same as after a blackout, where the request must go on.
