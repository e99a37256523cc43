# A node did not use what its inverter had shown

**Found by** independent tests of the fixes to inverters.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An owner's limit, just after a restarted node's first write, ended with the node's timer | Until a limit had read back in this life, another value might be the inverter's version of it | The lowest and highest that have read back are stored. If 99% is one, all between count too | `TestAnOwnersLimitJustAfterALifesFirstWriteLasts` |
| An inverter that ignores a revert time of 0 waited 37 s for a lease | A tidying that did not show counted as held | Once a lift has been seen to land and leave the time, and a tidying has left it too, no more are sent. That is stored | `TestAnInverterThatKeepsItsRevertTimeIsWaitedForOnlyOnce` |

**Cost.** Two more keys in a site's memory.

The first tidying still costs 30 s, like [any write that does not show](bug-waits-without-direct.md). A first fix went on tidying with no wait, and an independent test ended a counted limit with a held one.

**Left.** [An owner's limit just after the lowest yet](bug-devices-that-stay-open.md).
