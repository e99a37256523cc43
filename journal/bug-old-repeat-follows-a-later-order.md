# An old repeat followed a later order

## The problem

A review of the manual found that a repeat acted again once its zone had had 32 more orders of its kind, or had lost its log. A release with no id then lifted a newer hold, and a released hold came back.

An independent test of the clients found the same with no forgetting. `ctl mode normal` waited 30 s at a cut-off API, went to the other, and undid a fast trip that had been confirmed there meanwhile.

## The cause

A repeat whose key the zone did not know counted as a new order, as young as its ticket.

## The fix

Each API keeps the times at which it saw each zone take orders. A repeat carries the epoch of its first giving, and the zone refuses it if an order on its topic has come since, through any API. The log already sums up the orders that it forgets. A lost log counts as such an order.

The date is the client's `Epochrelay-Given`, or else the key's first arrival at that API. Where an API cannot tell which came first, a hold or a mode for fire goes through, and anything else must be given anew.

A later test found that the release of one hold then refused the repeat of the same person's next. A release with an id is now about that id alone. Another found the first bug at sites and switches, and in standing orders and their cancellings. Each now goes by the first try too.

## The cost

Up to 6 kB for each zone in an API, and 2 MB of keys. No sync or round trip. After an API's restart, the repeat of a release or of an order for normal that never reached its zone can get `superseded`.

A repeat with no date, at an API that has not seen its key, is a new order once its zone has forgotten it. Nothing in it tells the two apart, and a longer memory would only move the limit: `TestAForgottenRepeatWithNoDateLiftsNoHoldAtAnotherAPI`.

To refuse in doubt was tried: a release with a key, but no id or date, counted as being as old as the log. That test passed. But once a zone had had 33 releases, a new one of that form got `superseded` too, as scripts for eb9f02d send it: `TestANewReleaseNeedsNoDateThoughItsZoneHasForgottenOthers`. To give it anew could not help, so the rule was not kept.

A restarted site's node knows of no later request either. To refuse every older repeat there would refuse each order that had waited for the node. So the API tells it if it has seen the zone save one since: `TestAnOldRepeatReplacesNoStatusFromBeforeARestart`.

## Tests

Those of `api/old_repeats_test.go`, and the model `repeats`.
