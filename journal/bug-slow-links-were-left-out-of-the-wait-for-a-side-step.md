# Slow links were left out of the wait for a side step

**Found by** an independent test, on links of 0.45 s with reclosers that answer in 0.3 s.

**How it showed.** With standbys, nearly every feeder stopped reclosing 5.2 to 7.2 s after the order.

**Cause.** A leader works back from 4.5 s to when side steps are due. It allowed for the relay's answers, and not for the order's hop, the epoch, the grant, or a pair's wait for a fresh stamp.

**Fix.** `onLinks` takes those off too. If less than a round trip is then left, the epoch that opens the change names the side steps, since a second would wait for it.

**Cost.** On such links more reclosers take a side step, which is one more write.

**What stays.** Over 1.2 s a message, reclosing stops after four delays, as promised. The fourth is the grant, which could go ahead of its certificate only if followers signed for the side step straight to the relay. That was not built.

**Test.** `TestASlowRecloserStopsInFiveSecondsOnLinksOfUnderHalfASecond`.
