# A lockout stopped orders only at open

**Found by** an independent test of the fourth fixes to switches.

**How it showed.** A live island formed with its boundary locked out, and its request was cleared meanwhile. The boundary closed as `local` went off. A dated order that the network had held through a lockout at home or away closed too.

**Cause.** `local` counted as another hand only at open, though each position has a switch that is open.

**Fix.** It counts wherever the switchgear stands. One that is away with its request off is then halted there, with an alarm, and its node remembers that.

**Tests.** `TestALockoutStopsAnOrderWhereverItsSwitchStands` and `TestAnOrderFromBeforeALockoutsEndIsDroppedWhereverItsSwitchStands`.

**Cost.** A request that is changed, or waits, while a person has the controller must be given again. What a restart does to that is on [its own page](bug-restart-hides-a-lockout.md).

## Two gaps in that fix

A later independent test, on real processes, had switchgear go home with no new order in two more ways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A person closed it by hand and cleared the request, with `local` on | A lockout was passed over while the controller still had time to set its request, and that time never ended | A lockout always counts. A request that follows still makes the switch in force | `TestALockoutStopsASwitchThatWasClosedByHandWithNoRequest` |
| It was halted away, and its gateway lost its data folder | Only the node's own memory was asked | With no memory it asks its zones' logs. So it then needs the agents to go home | `TestASwitchThatWasHaltedAwayStaysSoWithoutItsDisk` |
