# A pass or a hold outlived what it was about

**Found by** an independent test of the operator's tools.

**How it showed.** A new relay with an old one's name got its number and its pass. Relays that were loaded twice, and so had their first settings again, were leased with no commissioning.
A hold on a site that left its zone became one on the whole feeder, which nothing released.

**Cause.** The roster went by name for ever, a pass depended only on the settings, and a log kept holds on numbers that its plan no longer had.

**Fix.** The roster forgets the names of what has gone. The deployment counts each relay's loadings, and its pass depends on the count. Step 1 asks for the release of a hold on a site that gets other zones,
the API takes no new one, and the later steps look again. A leader ends any that is left, with a reason.

Dropping a pass when a gateway reports another was rejected: an old gateway's report would undo a pass that had just been logged for its successor.

**Tests.** `TestAPassDoesNotComeBackWithItsPlan`, `TestNodesKeepTheirNamesAndPortsThroughAnAmendmentAndALaterRollout`, `TestAHeldSiteDoesNotChangeZones`, `TestNoHoldIsLeftOnWhatHasGone`.
