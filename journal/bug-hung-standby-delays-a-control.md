# A hung API delays a SCADA control

**Found by** an independent test of connectors. With one of two APIs hung, a control took 1.66 s, not 0.12.

**Cause.** After a failed try, `doWhereHeard` waits 1.5 s for the other API before the next.

**Still open.** Limiting that to the try's own wait passed the test. But a distant standby is then reached only by a later try, and nobody could test that on real processes, so we left it out.

**Test.** `TestAHungStandbyHoldsARepeatUpNoLongerThanItsWait` is marked.
