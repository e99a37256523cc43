# `can-stop` said yes beside a broken link

**Found by** two independent tests of the operator's tools, on real processes.

**How it showed.** For 12 s after the link between two followers failed, the leader's machine was called safe. So was that of the only API which reached some zone. After either stop, a fast trip failed.

**Cause.** The link between agents was judged by a report that takes 12 s. Another API counted if it heard any one zone.

**Fix.** After the question, each agent that would stay must reach another, by the probe that already goes to the relays. An API counts only if it hears most agents of every zone.

**Cost.** While any zone was down, no API's machine got a yes, until a [later fix](bug-can-stop-goes-by-old-news.md).

**Left.** With five agents, two pairs that are parted from each other passed for those 12 s, until that fix.

**Tests.** `TestCanStopTriesTheLinkBetweenTheAgentsThatStay` and `TestCanStopNeedsAnAPIThatHearsEveryZone`.
