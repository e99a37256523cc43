# A switch's new boot could hide its lockout

**Found by** an independent test of the second fixes to switches. In both cases another switch then energised the line.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Switchgear was fitted to a switch that had none, and its gateway could not yet read it. The others did not wait for it | The log said that it had no device until a report said otherwise, and a gateway sends none before its first reading | A leader that meets a new boot takes it to have switchgear until it says that it has none | `TestSwitchgearThatIsNewlyFittedIsInTheRollAtOnce` |
| A gateway started on an old copy of its memory, with `local` on or a late first reading, and lowered a logged lockout | Such a reading halts the switch before it has asked the log, and the leader logged whatever it then reported | A lockout that was logged before the leader met this boot stands until the switch is withdrawn or closes | `TestAnOldMemoryLowersNoLoggedLockout` |

The first try never let a report lower a lockout. That broke an ordinary restoration, since a switch also reports one for just as long as `local` is on.

**Cost.** If the gateway restarts, or the leader changes, while `local` is on at an open switch, its bar on restorations and islands now outlasts `local`.

What the same test left open is in [one rule for a move](one-rule-for-a-move.md).
