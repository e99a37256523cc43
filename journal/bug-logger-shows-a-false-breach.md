# A logger's old values banned a sound inverter

**Found by** an independent test of what has changed since eb9f02d.

**How it showed.** Behind a logger that polls, three of nine sound inverters were never limited again, for having given more than their limit.

**Cause.** A stored reading has a limit with the output from before it was obeyed. The node took that for as new as its answer.

**Fix.** Without `direct`, a breach counts only under a limit whose time has not run out, and which has been obeyed or has stood for 10 s more. A cap still falls only once the output has been seen to obey.

**Cost.** Such an inverter that never obeys is banned 10 s later, and one that is only slow is not banned. A ban that is already stored stays.

**Test.** `TestALoggersOldValuesShowNoBreach`.
