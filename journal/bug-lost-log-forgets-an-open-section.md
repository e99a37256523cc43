# A lost log forgot an open section

**Found by** an independent test of the core.

**How it showed.** A section was opened by hand for a transfer that was declined. Its node restarted, and the log was lost. Other switchgear then closed onto that line.

**Cause.** A new log does not wait for a silent switch if the relays are in normal. Its position then stayed the zero value, which is home.

**Fix.** In a zone that has lost a log, such a switch is logged as open, with an alarm that says why. Its node's next report, or a withdrawal, ends that. A new zone is as before, since nothing can have been opened for it.

**Cost.** After a lost log, each hand-operated switch whose node has restarted needs a withdrawal before its feeder closes a section or supplies another.

**Test.** `TestASwitchWhosePositionWasLostBarsOthers`.
