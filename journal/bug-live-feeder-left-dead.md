# A live feeder was opened, and left dead

**Found by** independent tests of modes and of devices.

**How it showed.** With one relay's node known to be silent, a transfer opened the section, and then could close neither side. Unrelated events from switchgear could keep it open for as long as they lasted.

**Cause.** The section opened as soon as the zone had accepted the request. The silent relay was then granted a move, which could never be ruled out. A read for an event went ahead of any move.

**Fix.** The section opens only once leases have ended, and each relay that must move has answered since the request. A silent relay is granted no move for a switch. A write follows its reading at once.

A relay that dies between its answer and its move still stalls both ways, until it is back or bypassed: it may have moved.

**Tests.** `TestLoadIsNotCutOffWhileARelayThatMustMoveIsSilent`, `TestASectionClosesAgainThoughARelayHasFallenSilentSinceItOpened`, `TestEventsDoNotKeepSwitchgearFromMoving`.
