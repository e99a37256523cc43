# Upgrades, installs and outside scripts, on the servers' version

**Problem.** The engine and the stored forms were replaced. The tests upgrade stored samples, but no running deployment from before 4cca65ba had been taken to the new programs.
The scripts that show old bugs had not run since most of that work, and those of the studies never had as a whole.

**Result.** None of these runs found a loss or a wrong move. They found three faults in the steps that an operator is given.

## Upgrades

Each earlier version was built from its own source, and ran five machines as processes, started as its units say. Its own emulators ran on through the upgrade, and their logs are the truth.
A deployment had an inverter, and whatever else its version allowed:

- from af57824, holds on a feeder, a relay and a site;
- from 253d071, passes or else fast trips, a relay that a person had moved, a tie that switchgear had closed and one that was closed by hand;
- from eb9f02d, a bypass, a standing order, a cancelled one, and two that end and start after the upgrade.

Each run compared modes, groups, holds, orders, passes, people's choices, 12 or 40 answers of the record with their certificates, and the history. No relay might move but to or from a lease, or for a timed order, and no switch at all.
It then released the holds, returned the ties, and ordered every feeder that has a fast trip into it and out. All eleven runs on a18a4408 passed:

| From | Feeders | Protocol | Also |
|---|---|---|---|
| a2e7ce1 | 3 | Modbus | Given its first API. A new plan was rolled out, and commissioned |
| af57824 | 3, on lease | Modbus | The rollout |
| 253d071 | 10, and 3 on lease | Modbus | The rollout, in both |
| f9ef0a8 | 10 from a grid file, and 3 on lease | DNP3, Modbus | The rollout, in both |
| eb9f02d | 10 | Modbus | Its backup was restored, and then the rollout |
| eb9f02d | 3, on lease | DNP3 | |
| 4cca65ba | 10 | Modbus | Its backup was restored |
| 4cca65ba | 10 | DNP3 | The agents ran beside old nodes for 20 s first. Both sides logged their refusal, and nothing moved |
| 4cca65ba | 3, on lease | DNP3 | A process for each node. The leases came back with no new commissioning |

Three of them ran again on 7b184344, and passed. Before a18a4408, one run went back to 4cca65ba from the copies that the manual asks for. Its zones were begun, with their holds and orders.
Another ran f9ef0a8's nodes beside new agents. `ctl machines` then says `firewall_or_frozen`, and only the logs name the version.

### What was wrong with the steps

| Fault | Now |
|---|---|
| Switchgear was to be given `direct` and deployed before the upgrade, so with a program that may not know that key. The new `deploy` came only after every machine was stopped, when a refusal keeps the utility down | One `deploy`, with the new program, while the old still runs |
| A backup of 4cca65ba restored with its old inventory. Its switchgear was then not read, so the zones of a closed tie waited for it | The restore has the changelog's edits as a step |
| The changelog left out the socket buffers, `alive_ms`, the firewall's list for the oldest versions, and that a tie's mode which eb9f02d recorded is `unknown` in a history | It has them |

### Runs that failed

Apart from that restore, the early failures came from the rig. It withdrew an island as if it were a tie, compared after a timed order was due, started agents in the middle of a rollout,
and stopped nodes that were to read their new stamps. It also left out two steps that the manual has: `--bypassed` at a begin, and `direct` for an old emulator whose registers stand still.

Two results looked wrong, and are as the manual says:

- After a restore, a feeder went back into fast trip for the backup's order, whose time had run out since. The hold `lost-log` keeps that order overdue.
- With the relays' nodes' disks lost too, `begin --mode fast-trip` moved a relay that a person had left on normal. With those disks kept, the zone waited for the relay's release.

**Not tried:** systemd itself, MMS, personal tokens, revoked keys, an island in use, and a bypass before eb9f02d.

## Installs

On a18a4408, `run quick-start` kept every promise from each of these, in 71 to 73 s and outside any checkout: the release archive, a source archive, a clone from a git URL, and `go install` of the module at that URL.
The five-machine example ran from the release archive. The archive for arm64 was built, and not run.

The README's two commands ran in a fresh clone on two cores, with no public feeders beside it and a warm build cache. The first passed on a18a4408, and took 72 s on an earlier commit.
`scripts/test` passed in 7 min 27 s on 7a2b2988, and in 8 min 4 s on 7b184344.

## Outside scripts

These are the [mended copies](mending-the-outside-scripts.md), on three busy cores.

| Scripts | e8beae6e | a18a4408 |
|---|---|---|
| 94 of the bugs of eb9f02d | All right | All right |
| 169 of earlier bugs | 164 right, 4 stated limits, 1 unjudged | 165 right, 4 stated limits |

The unjudged one, `devices-slow-inverter-freed-late`, had lost its mending. With that made again, it measured 11.5 to 12.7 s in two runs, against its bound of 15.

The studies' scripts ran on a18a4408, and once before it, with the same verdicts:

| Study | Result |
|---|---|
| Models, 12 scripts | All right |
| Central servers, 3 | All right |
| Servers, 5 | All right. Their rig now dates its orders, and its machines share the three cores. 300 zones through 24 failures passed 334,868 checks. With 500 zones, no sound relay lost its lease in a failure, and the slowest order took 0.21 s |
| Standby, 1 | **Shows its fault.** It runs a copy of a relay's node, which the manual forbids. The frozen first copy wakes, and moves a relay on an old grant. With a real `standby` in the copy's place, nothing moved in six runs of six |
| Engine, 2 | Not run. They time a prototype, and judge nothing |
