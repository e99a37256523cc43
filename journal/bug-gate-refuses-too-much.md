# The guard against late orders refused good ones

**Found by** independent tests of the clients and of the log.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On HTTP/2, 1,229 of 1,230 orders were refused as `late` | The proof waited for a shared connection to be idle. It also proved nothing there, since a request is given up with its connection open | The API speaks only HTTP/1.1 | `TestTLSAndNewTokens` |
| Node.js's `fetch` failed on an order that took effect | The proof was a `100 Continue` that it had not asked for. Python takes any other interim answer for the last | The proof is the first byte of the real answer | `TestAnOrderThatMayHaveBeenOvertakenNeedsItsClientToAnswer` |
| One zone's order for a mode could cancel another's, and a site's status its hold | They were one subject | A subject is a kind of order about one thing | `TestAnOrderIsOvertakenOnlyByOneAboutTheSameThing` |
| An order that was never sent had an event | It was answered `unreachable` | It is `superseded` | `TestAnOrderThatWaitedForAReadingDoesNotUndoALaterOne` |

**Left.** A proxy delivers an order late, with no ticket (`TestAnOrderThatAProxyDeliversLateWithNoTicketIsDropped`). The API then gets the same bytes on the same open connection as for a new order.
It could only refuse every order with no ticket that follows another, which is ordinary use.
