# Any write passed for travel

**Found by** an independent test of the clients.

**How it showed.** With `switch_ms` at 10 s, an interlock refused each closing. The link dropped for 8 s, in which a person came and went. The gateway then closed on its old order.

**Cause.** Switchgear shows no position as it travels, so it could go unread for `switch_ms` after a write. That held of one that was refused, had shown, or only set the request.

**Fix.** Only the node's own opening excuses a gap, and only until it shows. Switchgear that is open before a gap and after it has not travelled, or has closed and tripped.

**Test.** `TestOnlyItsOwnOpeningExcusesOpenSwitchgearForGoingUnread`.

**Cost.** A controller that takes over 1.25 s to answer a closing that it does not make loses its order.
