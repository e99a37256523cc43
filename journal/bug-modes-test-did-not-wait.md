# Commissioning passed a relay that fell out of fast trip

**Found by** an independent test of gateways.

**How it showed.** `commission --modes` passed a relay that fell back from every group after T. A test that was interrupted at the power cut left no note, so the next left a relay of a fire day in normal.

**Cause.** The flag set T to 0 to skip the tests of leases, and so also the wait in each mode's group. The note was written only after those tests, and read only on a mode's group.

**Fix.** Which tests run is now apart from the relay's timers. The note is written before the first move off a mode's group, and is always read.

**Cost.** `--modes` takes T longer for each group.

**Tests.** `TestTheTestOfModesAloneOutlastsTheHeartbeat` and `TestAnInterruptedTestOfLeasesRemembersTheMode`.
