# A transfer was proven that left a bank's delta terminal ungrounded

**Found by** an independent sweep of random grids, on seed 9201299.

**How it showed.** A restoration opens the line that feeds a delta-wye bank, and supplies the bank from its wye side. A ground fault on the delta terminal then gives 18 A, and no relay trips.

**Cause.** Reach was proven for faults on live lines, and that terminal has none. With a line there the transfer was refused. An island's boundary and a ring's switch left the same gap.
We first read it as one of the "faults on busbars" that a proof leaves out, but the bus is part of the feeder until the line opens.

**Fix.** `bounds/terminals.go` adds the faults on each end of an opened line that a transformer keeps live, unless a line of its section with all its phases ends there too. They are bounded as any others are, in an island by the battery's corners.

| Option | Result |
|---|---|
| Refuse any live bus with no ground | It refuses every delta tertiary and wye-delta grounding bank, and misses a terminal that is grounded but out of reach |
| **Solve the faults on that bus** | A bank in wye, or one with a grounding bank at its terminal, keeps its transfer |

**Cost.** Two delta-wye banks in parallel on a feeder have no plan if a switch lies right at one's delta terminal, since it can be opened alone.

**Tests.** `testbed/trial/backfed_test.go`.
