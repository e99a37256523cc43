# The audit failed every history with a tabulated curve

**Found by** reading the limits that the manual of 253d071 admitted.

**How it showed.** `audit check` said that P1 was broken, with margins of NaN, on a sound run of a feeder with a maker's curves.

**Cause.** The audit works out operate times for itself, and knew only the built-in curves.

**Fix.** It reads a plan's tables too: a relay's, a fuse's melt, and its total clearing.

**Test.** `TestAudit/history_of_tabulated_curves`, which also forges a time and a current. It was not committed as expected to fail, since the audit imports nothing of the product. Before the fix, 215 of 215 checks of `P1 curve` failed on its run.
