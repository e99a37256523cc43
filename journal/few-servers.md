# Few processes on a server, and a substation's leaders together

## Problem

`deploy` gives a machine one process, but `run --serve` gave each substation three of its own. So the benchmark measured a layout that nobody deploys.
And any agent may lead, so a substation's leaders share few datagrams and syncs. Leaders also never go back: at 4cca65ba, after two failures, one of three machines led all of 300 zones.
A dead machine's whole share goes to the next one along, so 98/103/99 leaders became 98/202/0.

## The layout

A server has one process for its agents, under `deploy` and under `--serve` alike. It has [several loops](several-loops.md). The three processes for each substation are gone, but for the benchmark's rival.
The timeline places agents with `deploy`'s own `Inventory.Place`, so `sim`, `run` and `spread` agree, and an event can strike a whole `server`.

The benchmark has a third floor, for relays that share a process. On grid 7 it is 120 ms for `feeder-lte`, against 290, and 20 for `feeder`, against 30.

In the launcher, a process belongs to its first member's substation, and the others post their orders to that one's loop. One loop for all who share a process would have been simpler, but would put the grids of 60 feeders on one core.
Each substation so orders its own agents killed, and the process gathers those orders into one SIGKILL. To signal at the first order would lose agents that an early substation had already started again.

## Leaders

- **A succession** lists a zone's agents in the order in which they should lead. It bears only on timing. The first campaign follows it, and so does the choice of a dead leader's heir.
- **The choice** (`Placement.Successions`) is the same for a substation's zones. Each machine is credited with its share of the zones that it has, and the one that is owed most comes first. Second choices are counted apart for each first machine, which divides a dead server's share.
  In tests with 120 to 1,200 zones on three to five servers, each server led its share to within one substation. No survivor got more than half of a dead one's, plus one substation.
- **The way home** (`agent/homing.go`). An earlier agent must keep up for 10 s without a restart. The leader then calls the ordinary canvass, and hands over in a calm moment if that agent reaches the field and the APIs as well.
  Neighbouring zones go 100 ms apart. Each try doubles the wait, up to ten minutes.
- `deploy` writes the succession under `serve`, and a reload takes it. `run` and `sim` use it with `--serve`.

These were reasoned and rejected, not built:

| Option | Why not |
|---|---|
| Prefer agent 0, with no new setting | Placement turns the agents' numbers by thirds of the utility, so two of six processes would lead nothing |
| One preferred agent, and the heir by the zone's number | A substation's leaders would part whenever their server is down |
| Hand over with no canvass | A server that is cut off from the field would get its zones back, and lose them, for ever |
| One budget of hand-overs for a process | It needs state that agents share. Zones' numbers give the same pace |

## Measurements

`go run ./bench -short -serve -rivals 0 -only feeder -servers N` ran on 32 virtual cores, with the two versions in turn and fresh seeds. Both were from before the shared log and the slow lane, and a server had a process for each 60 zones.
**The host was very busy**: the cores waited for it for 75 to 600 s in each 80 to 100 s. So the times show nothing, and even the old layout took two to six times its usual p99.

| Layout | Agents' processes | Nodes' cores | p99 in ms | Elections |
|---|---|---|---|---|
| The earlier `--serve` | 3 for each substation | 4.6, 3.3, 3.9 | 403, 153, 337 | 0, 0, 0 |
| 3 servers | 6 | 3.2, 2.5, 2.5 | 397, 123, 142 | 0, 0, 0 |
| 3 servers, leaders together | 6 | 2.7, 2.4, 2.3 | 321, 180, 147 | 8, 2, 2 |
| 12 servers, leaders together | 12 | 2.4, 3.1, 2.5 | 80, 222, 86 | 2, 1, 1 |

Few processes saved a quarter to a third of the processor time in each pair of runs. What the succession adds is within the noise.

In virtual time, every leader of 24 zones was killed for 2 s. Without a succession no zone went back. With it all did, over 2.2 s, at the cost of 24 more elections.
The stray elections came from the first one. Agents that begin together recover at different times, so two could elect one of themselves before the first choice was ready.
Sixty deployed zones began as 23/24/13. Each place in the succession now puts the first campaign of a life 200 ms later.

## Why no model changed

A succession only chooses when an agent campaigns, and going home ends in the hand-over that a canvass already had.
`recovery` has no timers, so any agent may campaign in any state, and `switching` elects its second leader at any moment. Both so allow every timing that a succession can cause.
The search gives half of its seeds a succession, and in a third of those the agents disagree. Its seeds last 33 s or more, so leaders go home amid the failures and after them.
No verdict of the search depends on who leads. So each of the six rules of going home has a test, which `planted/` shows to fail without it.

## What a hand-over broke

A follower began to time a dead leader's absence only with an answer to a heartbeat that was never echoed. One that had none, and was given the zone 10 s later, started the 30 s anew.
A system test then saw the dead agent logged out after 40 s. A probe now starts the count too. If a follower has died, a hand-over between the other two still starts it again.

## What is left

- A home whose disk is slow, but keeps up, gets its zones and gives them up again. Only the doubling bounds that. A canvass also costs metered links some bytes.
- A zone whose change of mode has stalled is not calm, and does not go home until that ends. Nor does one whose [agents are far apart](bug-going-home-on-slow-links.md).

Three deployed servers with 60 zones were killed in turn. They led 19, 22 and 19 zones before, and the same 20 s afterwards.

Tests: `TestLeadersAreSpreadEvenlyAndSoAreADeadServers`, `TestLeadersFollowTheSuccessionAndGoHomeUnnoticed`, `TestFailuresReachTheAgentsOfEverySubstationOnAServer`,
`TestAFailureOfAWholeServerOrSubstationIsASignalToItsProcess`, `TestAServersProcessThatIsKilledFromOutsideComesBackWhole` and `TestAFeedersFloorIsTwoHopsAndASyncAndThenItsWaves`.

## A hand-over left a hole in the record

A leader marks how far it can vouch every 5 s, so each return home left up to 5 s of history unknown, in a zone where nothing had failed just then. It now marks just before it makes way:
4.2 s became under 0.5 in `TestALeaderThatMakesWayVouchesUntilThen`. Some milliseconds stay unknown, as at any election. So the test that midnight ends no period now begins its period after the return.
