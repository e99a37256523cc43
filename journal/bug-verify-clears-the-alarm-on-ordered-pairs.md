# `verify` cleared the alarm of a plan with ordered pairs

**Found by** an independent test of the upgrade.

**How it showed.** The remedy for `ProofOutdated` cleared it for an old `leases` plan. Its pairs still relied on every pulse, though nobody had chosen that.

**Cause.** `verify` took a table's ordered pairs for the user's choice.

**Fix.** A feeder with such pairs keeps the alarm, and `verify` says so. A new plan clears it, and so does `--ordered-pairs`. A refusal would have stopped tables that the last release accepted.

**Cost.** Your own settings raise the alarm too, if they order pairs, until you accept those.

**Test.** `TestVerifyLeavesTheAlarmOnOrderedPairsUntilTheyAreAccepted`.
