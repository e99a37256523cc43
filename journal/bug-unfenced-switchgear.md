# Paused agents closed a tie in mid-rollout

**Found by** an independent test of the operator's tools, on real processes.

**Showed as** a withdrawn tie that closed among old and new defaults, once agents that had only been paused went on.

**Cause.** Only relays' gateways were fenced. To the old leader they were silent, and so on defaults that covered the tie.

**Fix.** The gateway of each switch that must stay at home gets the same fence.

**Left.** No step asks those gateways whether they have it, so a folder that was not copied goes unseen. A site's answer to the API could say so, as a relay's does; that has not been tried. `TestNoRelayIsLoadedUntilSwitchgearIsFenced` is expected to fail.

**Test.** `TestSwitchgearThatMustStayAtHomeHearsNoAgentThatWasNotStopped`.
