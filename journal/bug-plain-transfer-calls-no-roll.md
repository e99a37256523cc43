# A transfer without logged permits did not wait for switchgear

**Found by** an independent test of the switches.

**How it showed.** A feeder with no modes had a tie with switchgear to one that has them, and an ordinary transfer to a third. The tie locked out while its gateway,
or the agents, were down. The transfer was permitted onto the feeder all the same.

**Cause.** Such a transfer went by the leader's last knowledge, or freed itself as its promise ended.

**Fix.** Its node calls [the same roll](one-rule-for-a-move.md) before its limit rises, if a zone has said that it has switchgear. It remembers that on its disk.

**Tests.** `TestATransferWithoutLoggedPermitsCallsTheRoll` and `TestATransferWithoutLoggedPermitsGetsNoLateLeave`.

**Cost.** Beside switchgear, such a transfer waits for the agents and for that gateway.

**Left open.** A node that has lost its disk, and reaches no agent, does not know of the switchgear (`TestATransferThatLosesItsDiskInAnOutageCallsTheRoll`).
Waiting there too would stop every ordinary transfer whose node is new in an outage. The cure is to put it in each node's configuration, which we had no time for.
