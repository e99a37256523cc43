# The checker stopped on a relay that had the next plan's groups

**Found by** fresh seeds of `add_site`: 3 of 1,500, from 92000000.

**How it showed.** `sim` was cut short with an index out of range, when a fault came in mid-amendment while an owner had lifted an inverter's limit.

**Cause.** To tell whether relays had followed that rise, the checker looked their groups up in the old plan's table. One had been loaded with a longer ladder.

**Fix.** It passes over pairs that no table has, as it does elsewhere. Those are on their defaults, so it excuses no fault for them.

**Test.** `search/testdata/owner-lifts-a-limit-between-plans.toml`.
