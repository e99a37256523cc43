# A copy of the record overran a shaper

**Found by** tightening a test that [a second reading](second-reading-of-changed-tests.md) had found loose by 78 ms. Its shaper also began empty, so it never let a burst through.

**Showed as** heartbeats queued for up to 179 ms, where the limit is 120, once the shaper began full with 4 or 16 KB.

**Cause.** Answers grew for as long as the burst lasted. And the copier, used to quick answers, asked again while the rest of one was only queued.

**Fix.** On a short link an answer has at most three pieces, and one more for each 2 ms of round trip. Each piece that arrives puts the repeat off.

**Cost.** On a local network a new agent needs five times as many questions for the older days.

**Test.** `TestACopyLeavesRoomBehindAShaperThatLetsABurstThrough`.
