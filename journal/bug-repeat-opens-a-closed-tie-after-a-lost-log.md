# After a lost log, a repeat took feeders off a closed tie's groups

**Found by** an independent test of the core.

**How it showed.** A hand-operated tie was closed. Both feeders lost their logs, and the tie's node restarted. The repeat that the manual asked for was declined, and both feeders went to normal under the closed tie.

**Cause.** A position that was only presumed gave way to a log that had the tie closed. A new log had nothing, and took it for a reading.

**Fix.** It is no reading for a new log. The zone waits for a withdrawal or `--already`, as for a switch that has said nothing, and the manual now asks for `--already`. The model has this as `PRESUMED_IS_NO_READING`.

**What lost.** The tie could count as closed if the relays are on its groups. That would show a position that nobody saw.

**Tests.** `TestARepeatedRequestTellsANewLogNothingOfAClosedSwitch`, `TestAPresumedPositionIsNoReadingForANewLog`.
