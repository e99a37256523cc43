# One process for a machine

## Problem

With a process for each node, Larkspur on 32 machines takes 6,581 units and 75,260 firewall flows, and nothing can be shared: no bundle, flush or checked signature.
But a shared process loses what the kernel and systemd gave each node for nothing. A panic, a hung disk or a restart must still cost only one node.

## Result

`deploy --firewall` on the plain utility of 120 feeders, with 12 machines for agents and 20 for the field:

| | Units | Flows, each way counted |
|---|---|---|
| A process for each node | 6,581 | 75,260 |
| `serve` | 33 | 246 |

One field machine of that deployment has 240 Modbus relays and 92 sites. These are three runs on two cores of a busy machine, with data in memory, no agents, and relays that accept a connection and never answer.
All ran after 0.55, 0.67 and 0.79 s. A reload took 0.36, 0.40 and 0.60 s, and restarted none. The process held 39 to 40 MiB, or 0.12 MiB for each node.

## Choices

These were reasoned, and only the chosen one was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a node's files are opened and closed | On a goroutine for each node, which asks the loop only to listen, to start and to halt | On the loop, as the test bed did: one hung folder would stop every lease of the machine |
| When the next life may begin | Once every goroutine of the last has ended. A stop waits only for the files and the device | At once: a write that hung could land on top of the new life's |
| Which changes restart a node | Any but peers, days of the record and the deployment's name | A list of those that do: a key added later would be ignored in silence |
| A changed file that is unusable or older | Its key and its plan's turn are checked first, and the node runs on | Restart and fail: putting an old folder back would stop a machine that a reload used to leave running |
| Where a stop by hand is kept | Beside the socket, under `/run` | In memory: the watchdog would bring back the gateway of a relay that is being loaded. In the data folder: that may be the disk that is being replaced |
| What keeps a gateway from a relay that is being commissioned | An abstract socket named for the node and its address | The node's port, as before: its neighbours now hold that. A lock in the data folder: the two may be given different ones |
| Two agents of a zone in one folder | One is refused, and the reload fails | Ending the process, which would stop the other nodes too |
| An existing deployment | It keeps a process for each node until its inventory says otherwise | Changing at the next `deploy`: every port would change under a command that promises to keep them |
| Placement | A substation's agents go together only under `serve` | Always: with a process each they share nothing but a core. Keys that come back with no manifest also rest on the old rule to find their nodes' machines |

The price of the default is that a new deployment's nodes cannot be started one by one, unless its inventory says `processes = "node"`.

## What went wrong

- Opening an agent's folder became part of its start, and so its exit status went from 3 to 2. The audit's "start refused" caught that.
- The API's tests were played once with every machine's nodes on one loop, but for the console's and those that cut single nodes off. 260 passed, and nine did not.
  Each of the nine freezes one node's loop, gives one node other work or runs two copies of one, which that harness could not do.
  So the suite keeps a process for each node, and `serve` has tests of its own.

Tests: `TestAPanicRestartsOnlyItsNodeAsANewBoot`, `TestNodesWhoseDisksHangDelayNoNeighbour`, `TestAReloadRestartsOnlyTheNodesThatNeedIt`,
`TestReloadsAloneCarryOutChangesOfPlanUnderServe`, `TestALeadersPanicCostsItsNeighboursNothing`, `TestOldKeysAloneKeepTheirNodesMachines`,
`TestServeTellsSystemdAndOutlivesANodeThatCannotStart` and `TestTheReleaseRunsTheFiveMachineExample`.
