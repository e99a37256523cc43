# A retry took a head out of a later fast trip

**Found by** an independent test of the fixes to devices.

**How it showed.** A head refused its move to normal during a pickup, and fast trip was ordered again. Its node then put it on its reclosing group, for 30 s.

**Cause.** A refused selection was made again for 5 s. A node that waits out a held write does not answer, so its leader only asks for reports, and it hears of no later order.

**Fix.** Every grant in an open change names the group that the change wants now. Each retry needs a new grant that still names its group.
A first fix only spared normal's default, which left out a transfer's reclosing group.

**Cost.** One byte in each grant. Retries come at the pace of the leader's questions.

**Tests.** `TestARefusedSelectionIsNotMadeAgainAfterALaterOrder` and `TestARefusedSelectionIsMadeAgainOnlyWhileItIsWanted`.
