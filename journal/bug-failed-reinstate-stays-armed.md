# A failed `reinstate` undid a later choice

**Found by** an independent test of the core. `reinstate` failed, since the relay's gateway was down. The zone set the relay once that was back, and then again each time that a crew chose a test group.

**Cause.** The log's `Returning` lasts until the next order about the bypass, and it overruled every choice for that long.

**Fix.** The operator's word overrules a person only until the relay has been read in its place. The leader alone remembers that word, so a new leader overrules nobody until it is repeated.
Logging it was the other option. That takes a new format, and would only spare a repeat after an election. `TestAReinstateThatHasFailedUndoesNoLaterChoice` shows it.

## The first fix was one case

A second independent test of the core made the choice before the relay had ever been set: its gateway stayed down, or it took no write. The word was still armed, and undid a choice of 10 s later.

A flag has to be cleared on every path, so it is gone. The leader keeps the time of the word, and overrules only a choice that it had heard of by then. That is the rule of a release.
The cost is one more `reinstate` if a person's choice is first heard of while it waits. `TestAReinstateThatNeverSetItsRelayUndoesNoLaterChoice` shows it.
Our first form of that test had the person leave the relay on the zone's own group, which is no choice.
