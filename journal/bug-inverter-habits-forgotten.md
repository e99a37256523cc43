# A node did not use what its inverter had shown

**Found by** independent tests of the fixes to inverters.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An owner's limit, just after a restarted node's first write, ended with the node's timer | Until a limit had read back in this life, another value might be the inverter's version of it | The lowest and highest that have read back are stored. If 99% is one, all between count too | `TestAnOwnersLimitJustAfterALifesFirstWriteLasts` |
| An inverter that ignores a revert time of 0 waited 37 s for a lease | A tidying that did not show counted as held | Once a lift has been seen to land and leave the time, an accepted tidying counts as arrived. That is stored too | `TestAnInverterThatKeepsItsRevertTimeIsNotWaitedFor` |

**Cost.** Two more keys in a site's memory. For such an inverter, the node relies on its converter not to answer writes itself, as the manual requires.
It still waits until it has seen one lift change the limit's value.

**Left.** [An owner's limit just after the lowest yet](bug-devices-that-stay-open.md).
