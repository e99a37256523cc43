# Naming the machine and the cause

## The problem

A dead machine, a revoked key, a missed rotation and a firewall all read `silent`. No answer named a machine or a build, and at 400 feeders one dead machine gave 1,200 notices.

## Options

| Option | Why it lost or won |
|---|---|
| Count refused datagrams at the agents, and put that in views | Not built. Anyone can raise such a count. A gateway with a stale key cannot read a grant, so it sends nothing to refuse. Views would grow, and a zone with no leader would say nothing |
| A message inside the link | Not built. A link stops at just the failures that must be named: other keys, plans and versions |
| A hail beside the link, with a tag of its own, and an untagged rebuff | Chosen. The state machines are untouched, so nothing needed a model |
| A TCP listener in each node, to tell a frozen process from a firewall | Not built. It opens a port in every substation for one diagnosis |

The rule against forgery is that only an authentic word, or the lack of one, gives trouble. Rebuffs and ICMP only choose among the causes of a silence.
Judgements count rounds of hails and not seconds, so an API that was paused accuses nobody.

## Wrong guesses

- **The API's own ICMP errors would do.** Linux sends each host one a second, and the heartbeats of an agent beside the API took them all: a rejecting firewall read `silent`. The API now asks the zone's agents what they were told, and keeps such a hint for 60 rounds.
- **A node that answers hails while its leader calls it silent is behind a firewall.** A gateway that cannot read its relay is silent too. So is one that hears its leader, but lacks another agent's key and so cannot check a certificate. Both ends are now asked what reaches them, and which keys they have. That also gives the direction.
- **A deaf node could double the gap between its calls.** With calls at 4 and 12 s, none fell between the first missed hail at 5 s and the verdict at 11 s. Seed 2 found it. The gap now stays at 4 s for the first 16.
- **f9ef0a8 would refuse a newer datagram aloud.** It drops it. The API sends a silent node a greeting of version 4, which the old node challenges. This was checked by hand against that release's program, on its own deployment after a new `deploy`.

Keys were first compared only at a node that was missed. A gateway that lacked a follower's key then looked well, depending on who led, so every hail now carries its zone's agents' keys.

A new leader lists nobody as cut off for its first 2 s, so it vouches for no agent until it has led for 4 (`TestANewLeaderDoesNotVouchForADeadAgent`).

## Measured

- `TestCtlNamesTheMachineAndTheCause`, 15 failures under load in both layouts: the cause came in 5 to 11 s, but for a full disk (at once), a clock (1 to 10 s) and a firewall that parts a gateway only from the APIs (up to 16 s).
- 1,204 machines, of which 1,080 were stopped: all were given rightly, in one notice. On eight quiet cores, `ctl machines` took 0.016 s, and `can-stop` for 200 zones 0.3 to 0.5 s.
  Seeking so many took the API from 6% of a core to 14%, and an agents' machine from 36% to 40% (51% to 64% with one of the three dead), in one run each with data in memory.
  On overloaded cores many zones could not be confirmed in 5 s, and `can-stop` said no.
- A metered machine that no leader vouches for gets under 200 hails a day (`TestAMeteredMachineIsSeldomHailed`).

## Wrong answers that were found afterwards

Each of 14 partitions and double failures was followed by `can-stop` for each machine, and by the stop itself if the answer was yes.

| Wrong answer | Rule now | Test |
|---|---|---|
| Yes, for the only machine whose agents reached the relays, through a firewall or by old keys. Every relay then fell silent | An agent counts only once a probe through it has come back from a relay | `TestCanStopRefusesTheOnlyMachineThatReachesTheRelays` |
| Yes, for an API's machine, while the other API heard only the leader there. That API's machine also had no trouble | An API must hear a majority of some zone, which must overlap the one that stays | `TestAnAPIThatHearsOnlyOneMachineIsNamedAndIsNoSpare` |
| Yes, in an idle zone, while `machines` said `disk` of another agent. That had yet to save any state | A failing record counts too | `TestCanStopDoesNotCountAnAgentWhoseRecordFails` |
| No trouble, for a machine of sites that no agent could reach. A view cannot tell that from a site with no status | One probe in each round, on each path in turn | `TestAMachineThatNoLeaderMissesIsNamedIfAnAgentCannotReachIt` |
| `/v1/utility` dropped zones' warnings, so a program that read only those saw nothing of a dead machine. Nobody was told that a zone had no spare | Folding is asked for, and says which zones are concerned | `TestOneDeadMachineGivesOneNoticeThatNamesIt` |

`can-stop` could have asked each agent to reach every relay. Among a thousand modems one has always just dropped out, so it would seldom say yes.

## A cut-off API beside a metered machine

The audit found that one metered machine made a cut-off API blame all the rest. Any machine with no trouble counted as one that the API works with, and a metered one takes from a minute to over an hour to be missed.
Leaving metered machines out would blame a sound API whose only living peers are metered. So an API that hears nobody now asks every machine at once, and only an answer clears it
(`TestAMeteredMachineDoesNotHideThatTheAPIIsCutOff`, `TestAMeteredMachineThatAnswersClearsTheAPI`).

## Left as it was

The event log and Prometheus's alerts still have an entry for each zone whose agent falls silent.
