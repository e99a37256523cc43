# An event was told twice, or an order never

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two switches had two events each, after the API had been cut off while an order waited | The order's answer had old moves again, and a repeat was known only within a relay's last boot | The API counts the moves of a term that it has taken, and passes over those | `TestSwitchesAreToldOnceThoughAnOrderWaited` |
| An order took effect, and the API's log had no line for it | It was logged only with its answer | It is logged on arrival too, as `order` | `TestAnOrderIsLoggedBeforeItsAnswer` |
