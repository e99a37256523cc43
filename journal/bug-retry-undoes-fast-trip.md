# A retry took a head out of a later fast trip

**Found by** an independent test of the fixes to devices.

**How it showed.** A head refused its move to normal during a pickup, and fast trip was ordered again. Its node then put it on its reclosing group, for 30 s.

**Cause.** A refused selection was made again for 5 s. A node that waits out a held write does not answer, so its leader only asks for reports, and it hears of no later order.

**Fix.** A refused selection of normal's default is not made again. It is waited out, and the leader then decides.

**Cost.** With neither `direct` nor a pass, one refusal puts the return to normal off by 30 s.

**Left.** A node does not know which other groups reclose. So it still tries again for one of those, such as a transfer's. Without that, one refusal would put off a fast trip beside a transfer.

**Test.** `TestARefusedSelectionIsNotMadeAgainAfterALaterOrder`.
