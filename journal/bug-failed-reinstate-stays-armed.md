# A failed `reinstate` undid a later choice

**Found by** an independent test of the core. `reinstate` failed, since the relay's gateway was down. The zone set the relay once that was back, and then again each time that a crew chose a test group.

**Cause.** The log's `Returning` lasts until the next order about the bypass, and it overruled every choice for that long.

**Fix.** The operator's word overrules a person only until the relay has been read in its place. The leader alone remembers that word, so a new leader overrules nobody until it is repeated.
Logging it was the other option. That takes a new format, and would only spare a repeat after an election. `TestAReinstateThatHasFailedUndoesNoLaterChoice` shows it.
