# A wait for a core dated a switch late with no doubt

**Found by** earlier tests on crowded cores. It was a known issue with no test.

**Showed as** a `switched` event up to 0.2 s late.

**Cause.** A report's delay counted only from 200 ms, so that long links would not put every event in doubt.

**Fix.** It counts from 100 ms, unless the link is known to take about so long. A prompt report then corrects the time. Below 100 ms nothing is said: the bound on a fallback's report allows for drift, which comes to 60 ms on an idle link.

**A wrong guess.** That was taken for the whole cause. Three deployments on three cores still had events 0.15 to 0.18 s late: the gateway had waited, and dated a switch to the reading that showed it.
A grant's or a fallback's move that is seen over 50 ms late is now dated to the middle of that time, and has `doubt` if either half is over 0.1 s (`TestASwitchThatIsReadLateIsDatedWithinATenthOfASecondOrIsInDoubt`).
The two errors can still add up. A fallback that the device's timer dates is left so (`TestAFallbackThatIsReadLateIsDatedByTheDevicesTimer`).

**Cost.** On a round trip of 100 to 200 ms, a fallback's event has `doubt`.

**Test.** `TestAReportThatWaitedForACoreIsInDoubtAndOneOnALongLinkIsNot`.
