# A retry took a head out of a later fast trip

**Found by** an independent test of the fixes to devices.

**How it showed.** A head refused its move to normal during a pickup, and fast trip was ordered again. Its node then put it on its reclosing group, for 30 s.

**Cause.** A refused selection was made again for 5 s. A node that waits out a held write does not answer, so its leader only asks for reports, and it hears of no later order.

**Fix.** A selection of normal's default is never made again. Any other retry needs a new grant, which shows that no fast trip has been ordered or called off since.
Having each grant name the wanted group was tried first. An independent test showed that to end retries after a release or an election.

**Cost.** With neither `direct` nor a pass, one refusal puts the return to normal off by 30 s. Retries come at the pace of the leader's questions.

**Tests.** `TestARefusedSelectionIsNotMadeAgainAfterALaterOrder` and `TestARefusedSelectionIsMadeAgainOnlyWhileItIsWanted`.
