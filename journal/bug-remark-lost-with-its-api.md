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
| Drop the API's own file | An order that the node never took has none there |

**Third fix.** The name was still lost if the API's disk was lost and the node restarted, both before a leader was reached. The node now stores each remark in its memory, until the zone has it. It answers the order only then, or after 100 ms if its disk is failing.
A memory holds only numbers, so the text is in a fact's name, and the stored format is the same. Such facts leave a memory blank, since a switch takes any other for a sign that it has met its zones.
To hold the order back until a leader had the remark was the other way. But a switch that isolates nothing returns with no agent, and no move should wait for the record.

**Left.** Both disks would have to be lost. A stolen node's key can withhold a remark, or repeat a true one to a later leader. A repeat has the time of the first order. No move depends on a remark, so the models are unchanged.

**Tests.** `TestTheRecordNamesWhoWorkedASwitchThoughItsAPIStops`, `TestTheRecordNamesWhoWorkedASwitchThoughItsAPINeverReturns`, `TestTheRecordNamesWhoWorkedASwitchThoughItsNodeRestartsToo`, `TestASwitchsNodeCanPassARemarkOnButMakeNone`.
