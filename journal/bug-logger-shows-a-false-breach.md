# A logger's old values banned a sound inverter

**Found by** an independent test of what has changed since eb9f02d.

**How it showed.** Behind a logger that polls, three of nine sound inverters were never limited again, for having given more than their limit.

**Cause.** A logger can show a limit beside an output from before or after it. The node took that for as new as its answer.

**Fix.** Without `direct`, a breach counts only under the last limit written, if its time has not run out, and it has been obeyed or has stood for 10 s more. A cap still falls only once the output has been seen to obey.

**Cost.** Such an inverter that never obeys is banned 10 s later, and one that is only slow is not banned. A ban that is already stored stays.

**Left.** Behind that logger a write does not show at once, so the site [counts at nameplate](bug-waits-without-direct.md) most of the time. eb9f02d counted its limit.

**Test.** `TestALoggersOldValuesShowNoBreach`.
