# Three fixes for devices had bugs of their own

**Found by** an independent test of those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A live island formed under a confirmed hold | Its restarted node took a zone's service for an answer to its own request, which had blinked, and so assumed no held closing | A zone's first grant always counts as being for the last life | `TestARequestBeforeTheFirstGrantHidesNoHeldClosing` |
| An inverter that ignores a revert time of 0 was never limited again | Each tidying that did not show began the converter's 30 s afresh | The next such tidying waits for 2 minutes | `TestAnInverterThatKeepsItsRevertTimeCanBeLimitedAgain` |
| A slow DNP3 relay with no flags kept falling silent | It was asked for flags every second | The wait doubles, up to a thousand round trips | `TestASlowOutstationIsAskedForFlagsEverLessOften` |

**Cost.** Without `direct`, a request from before a node's first grant may wait 30 s. After a boot, a value without flags can be believed for about as long as the boot lasted.
The last test checks only the waits, and could not be run without its fix.
On real processes the inverter is leased again after 37 s, where eb9f02d took 7 s. At 300 ms an answer, fast trip still went unshown for 4% of a short run, against up to 62%. So the finder's two scripts still fail.
