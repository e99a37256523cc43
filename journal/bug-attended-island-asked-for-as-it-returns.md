# A hand-operated island that is asked for as it returns closes with no permit

This is open. The last search of the round found it, with seed 990043125. No fix was tried, for lack of time.

**How it showed.** An island forms by itself while a relay boots. It returns by itself, and is asked for 1 ms later, before its node has reported the return. It closes with no permit, and is uncovered for 1 s.

**Cause.** Inferred from the history and the code, and not confirmed by a change. The node presumes that the switch is open, and the zone still has it away, so `heedLogs` has it count as away. The simulated operator then closes it. `checkLeave` should keep that out of a user's answer; we did not try real processes.

**A possible remedy.** Never let a position that is taken from a log serve as leave to close.

`TestAnIslandWorkedByHandThatIsAskedForAsItReturnsWaitsForItsRelays` is expected to fail.
