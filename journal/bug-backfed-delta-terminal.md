# A transfer is proven that leaves a bank's delta terminal ungrounded

**Found by** an independent sweep of random grids, on seed 9201299.

**How it showed.** A restoration opens the line that feeds a delta-wye bank, and supplies the bank from its wye side. A ground fault on the delta terminal then gives 18 A, and no relay trips.

**Cause.** Reach is proven for faults on live lines, and that terminal has none. With a line there the transfer is refused.

**Not fixed.** The proof names "faults on busbars and inside transformers" as left out, and we first read this as one of those. But a reader would not take a feeder's bus for a busbar.
Refusing a state that leaves any live bus with no ground has not been tried.

**Test.** `TestNoTransferIsProvenThatLeavesABanksTerminalUngrounded` is expected to fail.
