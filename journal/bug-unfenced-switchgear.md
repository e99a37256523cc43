# Paused agents closed a tie in mid-rollout

**Found by** an independent test of the operator's tools, on real processes.

**Showed as** a withdrawn tie that closed among old and new defaults, once agents that had only been paused went on.

**Cause.** Only relays' gateways were fenced. To the old leader they were silent, and so on defaults that covered the tie.

**Fix.** The gateway of each switch that must stay at home gets the same fence.

Its answer to the API says when that has taken hold, and the next step waits for it. At first no step asked, so a folder that was not copied went unseen.

**Tests.** `TestSwitchgearThatMustStayAtHomeHearsNoAgentThatWasNotStopped`, `TestNoRelayIsLoadedUntilSwitchgearIsFenced`.
