# The record lost who had worked a switch

**Found by** the work on the record's names.

**How it showed.** Only the API's log had the name, if that API restarted, or reached no leader for a minute.

**Cause.** The API held its remark in memory, for a minute.

**Fix.** It keeps up to 1,000 on its disk, until their zones have recorded them. To send them through the switch's node would have let that node's key put any person's name in the record.

**Cost.** Two or three writes at the API for each named order, which no move waits for.

**What that left.** An API that never returned, or was killed before that write, left the name in its log alone.

**Second fix.** The remark also travels in the order, and the switch's node passes it to each zone's leader until that has written it. The API seals it for each agent, with an HMAC under the secret that only those two share. The leader records one copy, whichever way brings it first.

| Option | Why not |
|---|---|
| The API signs with Ed25519 | APIs have no signing keys, so every deployment would need new ones copied to its agents |
| The name goes into the zone's log, as a hold's does | That changes a stored format, and a switch's move would wait for a longer entry. The record is where the name is read |
| Drop the API's own file | The node keeps remarks only in memory, and an order that it never answered has none |

**Left.** The name is lost only if the API's disk is lost and the node restarts, both before a leader is reached. A stolen node's key can withhold a remark, or repeat a true one to a later leader. A repeat has the time of the first order. No move depends on a remark, so the models are unchanged.

**Tests.** `TestTheRecordNamesWhoWorkedASwitchThoughItsAPIStops`, `TestTheRecordNamesWhoWorkedASwitchThoughItsAPINeverReturns`, `TestASwitchsNodeCanPassARemarkOnButMakeNone`.
