# A logger's stored output was believed

**Found by** an independent test of gateways, after a public report of such a logger.

**How it showed.** A logger lost its inverter at 10%. The site rose to 95%, and was still shown as known at 10%, with a relay on a group that was not proven.

**Cause.** Any answer counted as a new reading.

**Fix.** Without `direct`, a reading counts only within 10 s of a change in any register. That holds for a sleeping inverter too, or a logger that failed at night would hide the sunrise.

**Cost.** The first reading takes one more poll. An inverter whose registers really stand still at night is unknown then, at nameplate, until its profile says `direct`.
A logger that keeps a counter of its own in the inverter's models would still be believed.

**Test.** `TestALoggersRegistersAreBelievedOnlyWhileTheyChange`.
