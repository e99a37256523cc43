# Two seeds that broke P4's 500 ms

**Found by** an independent reader of the tests, in 3,000 seeds from 93018500. Neither was tried on real processes.

**Two pauses passed for a slow relay** (93019243). Each of two pauses of a node held up the answer to a write, so it took its relay for sluggish.
It then waited as long as lay between the two, 8 s, before it tried again, with the relay on its default. The first try now comes within a second. A relay that is truly slow has one more try in all.
The test is `search/testdata/two-pauses-pass-for-a-slow-relay.toml`.

**A move waits for the W of the last** (93018706). This one stays. Its relays have a W of 500 ms, and one moved 516 ms after its last move. With 150 ms the case passes.
A node waits W after a selection that it did not see land at once, since [a person may have hidden it](people-at-relays.md). We take that to be the wait, but did not trace why that selection was not seen at once.
It costs time and no margin. `TestARelayWithALongWriteBoundMakesEachMoveInTime` is expected to fail.
