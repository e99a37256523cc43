# A transfer without logged permits did not wait for switchgear

**Found by** an independent test of the switches.

**How it showed.** A feeder with no modes had a tie with switchgear to one that has them, and an ordinary transfer to a third. The tie locked out while its gateway,
or the agents, were down. The transfer was permitted onto the feeder all the same.

**Cause.** Such a transfer went by the leader's last knowledge, or freed itself as its promise ended.

**Fix.** Its node calls [the same roll](one-rule-for-a-move.md) before its limit rises, if a zone has said that it has switchgear. It remembers that on its disk.

**Tests.** `TestATransferWithoutLoggedPermitsCallsTheRoll` and `TestATransferWithoutLoggedPermitsGetsNoLateLeave`.

**Cost.** Beside switchgear, such a transfer waits for the agents and for that gateway.

## A node without its disk

One that had lost its disk, and reached no agent, did not know of the switchgear. Its configuration now lists the zones that have any switch, and it calls the roll there until they say that it need not.
`TestATransferThatLosesItsDiskInAnOutageCallsTheRoll` shows it.

**Cost.** The plan does not say which switches have devices. So beside one that has none, such a transfer waits for the agents too, if its node starts while they are down.
