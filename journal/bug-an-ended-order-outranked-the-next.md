# An ended order outranked the next

**Found by** independent tests under load, of the control room and of rollouts.

**How it showed.** On a held feeder, an order past its end kept its mode against the next, kept its place among the 32, and was shown as unmet. A supervisor of one district could not override it.
After a rollout, a waived feeder went into fast trip for an order whose end had passed.

**Cause.** A hold put off the end of every order that had started, whether or not that end restored reclosing.

**Fix.** Only the last order for fire waits, and none does once a waiver has taken the feeder to normal. An order with no id and with `despite_holds` ends the last on that feeder, as a cancelling would.
To end them all lost, since a tag is lifted with no API, and the feeder would then reclose with no last call.

A new leader knows only its own clock at first. If that says that an order is over, it waits up to a second for the others before it starts the order, or ends a waiver.

**Cost.** That second can delay a fast trip, if the leader's clock is ahead or another order has just run out.

**Changed checks.** The checker and the audit called every timed end on a held feeder a fault. They now allow those two cases, and the checker requires the first.
`TestCancellingAReusedIDLeavesTheOrderThatGuardsACrew` gives its second order to the other feeder, so that the first still guards the crew.

**Tests.** Those in `systemtest/orders/overdue_test.go`, and `TestAFeederInNormalEntersNoFastTripWhoseEndHasPassed`. The model is `standing`.
