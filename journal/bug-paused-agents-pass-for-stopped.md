# Paused agents passed for stopped

**Found by** following a lead from an independent test of the operator's tools.

**How it showed.** The agents were frozen at `stop-agents`, and `load-relays` passed. Once thawed they leased old groups to the relays whose gateways still ran. The order is proven only for defaults.

**Cause.** The check took the API's not hearing an agent for its having stopped. No check can tell those apart, and a machine that is cut off does not get the folder that lacks its files.

**Fix.** The gateways enforce it, since each must answer the check. From `stop-agents` their folders have a fence, on which they drop whatever an agent sends. To the protocol that is a partition, so the models stand.
A gateway says `obeys` until it has the fence and has heard no agent for 13 s, and a step is refused on that. The fence names the old plan's turn, so it does not bind a gateway that starts on the new one.
It is polled, since 253d071's manual asks for no reload in a step. That release's gateways know no fence, and pass as they did.

**Cost.** Each gateway looks for one file each second. Relays fall back at the copy, and not when the agents stop. After `abandon`, a copy that deletes nothing leaves them on their defaults.

**Tests.** `TestAgentsThatWereOnlyPausedMoveNoRelayInARollout`, `TestNoRelayIsLoadedUntilEveryGatewayIsFenced`.
