# A log that was lost in a tie replaced the order for fast-trip-head

**Found by** an independent test of the core.

**How it showed.** The feeder came back from the tie to `fast-trip`, which nobody had ordered, and stayed there after its standing order was cancelled.

**Cause.** A tie's mode starts from `fast-trip`, and only an order for that very mode could explain it.

**Fix.** So can an order for a mode that extends it, which is the rule by which the tie was entered.

**Test.** `TestFastTripHeadOutlastsALogThatIsLostInATie`.
