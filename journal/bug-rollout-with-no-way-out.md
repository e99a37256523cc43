# A rollout could be neither finished nor abandoned

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** In each case a substation took no fast trip. After a backup from before a rollout was restored, the manual's way to finish it was refused for ever.
`abandon` exited with 0, but the relays' nodes ignored their agents for good. And with no restore, `abandon` was refused once the first wave was listed, though no relay had been loaded.

**Cause.** All three went by what the folder or the log remembered, where only the relays knew. Fenced nodes tell a new log nothing, and its unknown mode passed for an open change.
An abandonment lifted only the fences in its own folder. The way back ended at a step, and not at a loaded relay.

**Fix.** A relay's node tells the API which fences stand. If one is not the present rollout's, the steps judge that feeder's mode by its relays' readings.
`abandon` always asks, and lifts such fences once it has read every old stamp, so the lost change need not be begun again. A rollout gives all nodes one number, so the lifting also reaches switches and silent nodes.
The first wave can be abandoned on the same check. A word that was given for a step no longer counts for the way back, since it may have been about a loaded relay.

Lifting every fence made before some time lost, since a wrong clock could then let an old folder lift a new fence.

A second independent test found that the first fix let `abandon` succeed with no word while every relay's node was down. After a restore its check must now pass: `TestNoAbandonmentAfterARestoreTakesSilenceForConsent`.

**Cost.** The answer of a relay's node to `Recover` gains a field. `abandon` may need `--unheard` again.

**Left.** If a rollout is lost between `withdraw` and `stop-agents`, no relay's node knows its number. A withdrawn transfer's node then refuses the old plan until the change is finished.

**Tests.** `TestARolloutThatARestoreHasLostCanBeFinished`, `TestARolloutThatARestoreHasLostCanBeAbandoned`, `TestAWaveOfWhichNoRelayIsLoadedCanBeAbandoned`, `TestAWaveOfWhichARelayIsLoadedCannotBeAbandoned`.
`TestASecondTryIsNotAbandonedOnceTheFirstHasLoadedARelay` loaded no relay, and so had required the second bug. It now requires that of `--unchecked`, and a refusal once a relay is loaded.
