# A transfer stayed withdrawn after its rollout was lost and abandoned

**Found by** a review of the fix for rollouts that a restore has lost.

**How it showed.** A rollout had taken `withdraw`, and `site` was restored from before it. `abandon` exited with 0, and the transfer's node refused to start.

**Cause.** An abandonment lifts fences by their numbers, and learns lost ones from the relays' nodes. Those have none before `stop-agents`, and the transfer's node cannot be asked.

**Fix.** Each fence has the time at which it was made, and is always later than the one before it in that folder. An abandonment that has found every relay on the old plan
lifts all of a transfer's earlier fences. An older folder's abandonment, or an unchecked one, still lifts nothing.

Letting the node start, so that it could tell its number, lost: the old plan's defaults may cover the transfer, and it then closes with no agent's word.

**Cost.** Each checked abandonment writes a small file for each transfer. If the clock has gone back since the lost rollout, the node stays withdrawn until `abandon` is given again.

**Test.** `TestARolloutThatWasLostAfterWithdrawCanBeAbandoned`.
