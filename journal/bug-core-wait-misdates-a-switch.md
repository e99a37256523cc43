# A wait for a core dated a switch late with no doubt

**Found by** earlier tests on crowded cores. It was a known issue with no test.

**Showed as** a `switched` event up to 0.2 s late.

**Cause.** A report's delay counted only from 200 ms, so that long links would not put every event in doubt.

**Fix.** It counts from 100 ms, unless the link is known to take about so long. A prompt report then corrects the time. Below 100 ms nothing is said: the bound on a fallback's report allows for drift, which comes to 60 ms on an idle link.

**Cost.** On a round trip of 100 to 200 ms, a fallback's event has `doubt`.

**Test.** `TestAReportThatWaitedForACoreIsInDoubtAndOneOnALongLinkIsNot`.
