# A hand-operated island closes on a deposed leader's word

This is open. The last search of the round found it, with seed 990079506. No fix was tried, for lack of time.

**How it showed.** An island returns under a new leader, while the old one is cut off from the agents. Its node loses its folder, the new leader pauses, and the island is asked for again. It closes with no permit, and is uncovered for 0.9 s. Seeds 990068613, 990048089, 990048613, 990063745, 990076745 and 990083729 shrink to the same six events.

**Cause.** Inferred from the history and the code, and not confirmed by a change. The new node only presumes that its switch is open. The old leader still has it away, and sends `Closed`, which needs no usable stamp. `heedLogs` then has the switch count as away, and the simulated operator closes it. `checkLeave` should keep that out of a user's answer; we did not try real processes.

**A possible remedy.** Send `Closed` only with a usable stamp, and never let a position that is taken from a log serve as leave to close.

`TestAnIslandWorkedByHandDoesNotCloseOnADeposedLeadersWord` is expected to fail.
