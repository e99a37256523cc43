# A warned feeder reclosed when an order was given again

**Found by** an independent test of the fix to stale warnings.

**How it showed.** With parted centres, an order was cancelled at one and given again at the other. The feeder's nodes were warned, yet it reclosed 11 s after its timed order ended.

**Cause.** An API overrode a warning if it knew the order's edition, though it knew only the earlier cancelling.

**Fix.** If the zone itself has that cancelling, only an API that hears every zone overrides the warning. This has no model.

**Cost.** Such a zone keeps its fast trip until then.

**Test.** `TestAnAPIThatKnowsOnlyAnEarlierCancellingOverridesNoWarning`.
