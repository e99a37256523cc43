# A switch closed on an order that was refused, withdrawn or overtaken

**Found by** independent tests of modes and of devices, and by the audit.

**How it showed.** A transfer that had been refused closed when its gateway restarted. One that was withdrawn while its gateway was paused closed on waking. A tie that
protection had locked out closed 10 ms after the reset. A controller that went away by itself, and set its request one scan later, was opened. Slow switchgear was said to have dropped a request that it then carried out.

**Cause.** The node took the controller's request bit for an order, at any time and on a reading of any age. What had become of the order was only in its memory.

**Fix.** [A switch's state is in the log](switch-state.md). An order is a change of the bit, or an operator's word, and is used once. Each write follows a reading that began after it was
called for, and has a deadline. A move that the node did not command halts it. Closings over MMS ask for the server's checks, which they had waived.

An independent test of that fix found seven more ways. The API's repeat of a waiting order was a new one to a restarted gateway. A request and a lockout in one reading counted as an order. A switch that had
gone from away to open unseen was taken for withdrawn. One that a person had opened unseen went on with its order. A request that a hold declined was taken back, which closed the open section, even after a lockout: now only one at home is. And a switch that was locked out barred no other.

**Tests.** `TestNothingClosesAsALockoutEnds`, `TestAnOrderThatIsWaitingDoesNotOutlastALockoutAndARestart`, `TestALockoutKeepsTheFeedersOtherSwitchesFromClosing`, `TestARefusalOutlastsRestarts`, `TestNoMoveRestsOnAReadingFromBeforeAPause`, `TestASwitchThatWasOpenedByAnotherClosesNeitherWayUntilANewOrder` and the rest of
`internal/protocol/switch_state_test.go`; `TestAfterALockoutAnOperatorsOrderClosesEitherWay` and its neighbours in `internal/systemtest/switches`.
