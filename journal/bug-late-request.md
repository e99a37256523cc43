# A request that was given up undid a later one

**Found by** an independent test of the clients.

**Showed as** a crew's hold that was gone 3 s after it was confirmed. A release had timed out during an outage, and TCP delivered it afterwards.

**Cause.** An order was numbered when its handler ran, and was carried out though its connection had closed.

**Fix.** The API asks the kernel whether the connection is open. The end of a connection can come a round trip after the request, so that is not enough. A request was sent after
its connection's last answer. If another order about the same thing has come since then, the API sends the first byte of its answer and waits for TCP to acknowledge it: a closed socket resets instead.
That shows that the client was still waiting after the request arrived, so the two orders were concurrent.

Through a proxy that shows nothing, so each answer has a ticket, which `ctl` and the console send back. An old ticket is refused only if the order was overtaken.
Plain expiry would have refused every order on a slow link.

An independent test of that fix found an order that passed, waited for a reading, and drew its number after the opposite was confirmed. So the check is made again
before an order goes to a node, if another has come meanwhile.

Another delayed the acknowledgement by 1.8 s. The client gave up meanwhile, its hold was placed again, and the old release then took that acknowledgement for proof.
A proof counts only for orders that had arrived when it began, and is made again if a later one has passed (`TestAProofShowsNothingAboutAnOrderThatPassesMeanwhile`).

**Left.** A client behind a proxy that sends no ticket. [No fix exists](what-the-log-cannot-know.md).

**Tests.** `hosting/api/late_test.go`, `TestAnOrderThatWaitedForAReadingDoesNotUndoALaterOne`.
