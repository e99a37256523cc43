# A rejected fast trip made other orders late

**Found by** a review of the [fix for proxies](bug-order-held-by-a-proxy.md).

**How it showed.** A fast trip or a hold got 400 or 404. An order for normal, a cancelling or a release with an earlier ticket then got `late`. A script that kept sending the bad request could keep those out.

**Cause.** The API noted the protection before it had checked the request. Rights were checked in time.

**Fix.** It checks the request's words first. It cannot wait for the outcome, since an order that a proxy held could pass meanwhile. So a fast trip that is well formed, and that a zone then refuses, still costs those orders a repeat.

**Cost.** An order's body and list are checked twice.

**Test.** `TestAFastTripOrAHoldThatIsRejectedMakesNoOrderLate`.
