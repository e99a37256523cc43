# Held feeders and slow relays, tried from outside

**Problem.** Since 4cca65ba a held feeder keeps its fast trip however that ends, and a leader waits for a slow relay. Those rules had been tried mostly in virtual time, on a few zones.

**Method.** A model that wrote none of the code ran the programs as separate processes, through `ctl`, the API and the SCADA outstation. There were three agents' machines, two for relays' nodes, and two APIs.
Each emulated relay stood behind a proxy that delayed it by up to 1 s, and its own log was the truth. Passes were stored directly, with no commissioning. The machine was crowded, so each claim about time
had quick relays in the same processes as its control.

## What held

| Tried | Size |
|---|---|
| Ends of a fast trip under holds, while machines are killed, stopped, paused and cut off | Runs of 30 to 200 feeders. The largest had 1,052 ends and 15,000 moves, all on proven orders |
| Ends beside ties, an island, a bypass and a stalled change | 14 plays, most with a restart of every agent |
| People, releases and silent relays in open changes, on DNP3 and on Modbus with `alive` | 504 rounds on 24 to 40 feeders, and none was stuck |
| The plan's table, with 16 ordered pairs, while sites change and links fail | 2,372 states, and 159 outages |
| Heartbeat logic that breaks while its node is down | 40 of 40 passes were revoked |
| Reclosing stops beside a silent relay | In 0.6 s on a quick link, and 4 s with answers in 1 s |
| A clean stop of a machine with 120 agents, whose disk is then removed | The record was whole to 0.6 s before the stop |
| Holds under load, with [one log](one-log.md) for a process, through losses of power on ext4 and kills of every process | 20 cuts, and 9 kills or stops. Nothing confirmed was lost |
| That log full, hung, or changed while it runs; or old, rotten or missing at a start | 27 turns. An agent recovered, or with all three hit its zone waited to be begun |
| Backups of running machines under load, by `rsync` | 13 were accepted. One was restored, and had every feeder's last hold |
| An upgrade from 4cca65ba with holds, orders, a tie in use, and relays with neither key | Nothing was lost |

TLS with right, wrong and renewed certificates held on all three protocols. So did `can-stop` beside due orders, keys with no date, DNP3 flags across a restart, and the record of who worked a switch.

## What did not

| Find | Cause |
|---|---|
| An operator's order for `normal`, or a latch off, restored reclosing under `lost-log` | While the mode is unknown, any order counted as the statement of `begin --mode` |
| An override that a proxy held for 25 s overrode a later hold at the same API | Its ticket was compared with orders for a mode, and not with holds |
| A hold on one relay was confirmed at once, and the head began to reclose up to 1.7 s later, on 11 of 16 feeders | The answer waited only for the held relay, and the head's move had left. A hold on the whole feeder names it |
| A relay that answers in 330 ms, with a W of 400 ms, changed group 96 times in 4 minutes, with no alarm | It was too slow to renew, but not by the test on readings. 4cca65ba took it for silent, and so rested it |
| With a `timeout_ms` of 10 s, a relay's dead link showed after 10.9 s | Its node excused it until the timeout. 4cca65ba did the same |
| A fast trip that only a hold keeps was called ordered by the history and by `can-stop`, and stopped a rollout that it may stay through | There are now two answers to what is ordered, and some readers took the wrong one |
| A history was cut off from a client that had closed its sending half | The close came after the answer had begun |
| A node that ran elsewhere for 25 s, and came back, raised `SecondNode` | Its first process's time of first speaking outlasted the gap |

All eight were then mended, though a rollout still waits for the release of a feeder that only holds keep.

## Wrong guesses

The checker first let a relay move for 4 s after a hold in mid-return, since a grant cannot be called back. That excuse hid the third find until the hold's answer was read too.
It also took a person's choice for undone where they had left the relay as they found it, which needs no release. Three alarms of the largest run were its own: the fast trip had been refused, or had ended before the hold.

**Not tried:** metered links, a process for each node, inverters across the upgrade, torn sectors, moves of agents, and an upgrade while an island outlasts its order.
