# A tie closed in fast trip through a relay that reclosed

**Found by** an independent test of the core.

**How it showed.** A supplier's trunk recloser was silent, and a crew had put it on its everyday group. The tie's mode did not move that relay, so the transfer was permitted.

**Cause.** A permit needed word only from the relays that the switch's own mode moves. A mode that starts from fast trip rests on that one's moves too.

**Fix.** Those relays must also be heard, both for the permit and before the section is opened.

**Cost.** One more silent relay can keep a tie open on a fire day.

**Test.** `TestATieFromFastTripNeedsTheRelaysOfThatTooToBeHeard`.
