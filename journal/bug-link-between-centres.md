# A cut link between two centres

**Problem.** The rules for a lost centre were tested with the centre wholly gone. With only the link between two centres cut, while both still reach the witness, two of them made things worse than before.

| What happened, in virtual time | Fix | Not chosen |
|---|---|---|
| The leader logged the other centre's agent out, though it ran and reached the witness. The leader's death then stopped the zone until it was replaced | A follower tells its leader, by a flag on its answers to heartbeats, that the third agent asks it for votes and hears it. That counts as a sign of life | Any datagram as a sign. A deaf agent, or one that cannot recover, would then never be out, and would hold restarts up |
| A leader stayed where it was if any API reached it. The other centre's API could give that zone no order for as long as the cut lasted. With that API alone, the leader would have made way | A leader makes way for a follower that more APIs reach. The order then took 4.7 to 4.8 s | Making way for any API that the leader misses. Two APIs would pull the lead to and fro |

A third fault was in the client. If no API was ready when an order was given, it stayed with the first to the end of its wait, though another became ready.
That happens when a centre is cut off and the witness reboots. It did so for the sake of `begin`, which now alone has that exception.
It also waited twice for a silent API while the other was not ready. An order after the witness's reboot then took 1.6 to 1.7 s on real processes, and once 2.02 s on overloaded cores.

Placement took a centre's machines in turn by the zone's number, which also picks the centre. Of 1,500 random inventories, 105 gave a machine under half of its neighbour's agents, or none. It now takes the least loaded.

The models needed no change: their leaders may already log an agent out or back, and be replaced, at any time.

**Left.** If no agent of a zone is reached by every API, some API cannot order that zone. It says so, and `ctl` does not try another while the first hears any zone.

**Tests.** `TestAnAgentThatOnlyItsLeaderCannotReachStillStandsIn`, `TestAnAgentThatSpeaksButHearsNobodyIsOut`, `TestALeaderMakesWayForAnAgentThatMoreAPIsReach`, `TestNoLeaderMakesWayForAnAPIThatComesAndGoes`,
`TestNoLeaderMakesWayWhereEachAgentIsReachedByOneAPI`, `TestASilentAPIIsWaitedForOnceThoughTheOtherIsNotReadyYet` and `TestAnOrderThatIsGivenWhileNoAPIIsReadyGoesToTheFirstThatIs`. `TestOrdersGoOnWithoutEitherCentre` loses whole centres on real processes.
