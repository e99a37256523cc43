# The record named nobody for a bypass or a transfer

**Found by** an independent test of switching, on real processes.

**How it showed.** A person gave a transfer, a withdrawal and a bypass with their own token. No file of the record had their name.

**Cause.** Only orders for a mode went from the log into the record. An order for a switch goes to its node, so the log never sees who gave it.

**Fix.** Each hold, release, bypass and reinstatement in the log gets a line, an `act`. For a switch, the API tells each of its zones' leaders, and repeats that until the line is written.
Putting the name into the switch's reports lost: it would have lengthened every message and save on the way to a permit.

**Left.** If the API stops within a few seconds, or the zone has no leader for a minute, only the API's log has who worked a switch. `ctl history` does not show these lines.

**Cost.** A line for each such order. A new leader repeats those that the log remembers.

**Tests.** `TestTheRecordNamesWhoBypassedARelay` and `TestTheRecordNamesWhoWorkedASwitchThoughItsLeaderChanges`.
