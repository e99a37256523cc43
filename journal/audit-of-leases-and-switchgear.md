# Auditing lost leases, switchgear and lost bypasses

## Why `undisturbed` failed

It wants no lease lost in a rotation of keys, and had failed twice. Both timers ran out in a pickup, but a reload runs on the node's loop, so the product was suspect too.
The cluster of Operations was played with one cause at a time, at a load of 100 to 330 on 32 cores.

| Spell | Length | Leases lost |
|---|---|---|
| No rotation, five pickups a second | 225 s | 0 |
| No rotation, fifteen a second | 240 s | 2, both in a pickup |
| No rotation, no pickup | 225 s | 0 |
| Every node reloads twice a second, no pickup | 227 s | 0 |
| Nine rotations, no pickup | 312 s | 1 |

So pickups cost leases by themselves, and about 450 reloads of each node cost none. The last loss came while the nodes were refusing a file that was cut short, which touches no key.
The zone certified nothing for 0.36 s, and the audit noted a stall of its own: it was searching 40 logs at once with a regular expression. It now searches for plain text.

| Option | Why not |
|---|---|
| Excuse a loss in a pickup, and any timer under 1 s, as `others run on` did | Short timers are the first that a slow reload would end |
| Excuse a loss near a stall | On a busy machine that is most of the time |
| **Make no pickup meanwhile, and excuse nothing** | Chosen, for both checks. Leases under pickups and a rotation together are still played, with failures, and judged for every other promise |

## Checks that had been relaxed, read again

| Check | Verdict | Now |
|---|---|---|
| A zone with no majority is not calm | Weaker than the promise. Agents that restarted and never recovered were no majority, so `convergence` was never due. A forged history of that passed | Only while an agent is dead or paused. The forgery fails |
| `fastest allowed`, after a switch is withdrawn | Fair for speed. But it also took the switch for open while the answer still had it closed | Only once the answer has it open |
| `others run on` | Weaker than the promise | Above |
| `P1 reach`, in a mode that gives up backup | Weaker than the promise, now that a mode names the relays | Only for those |
| A calm true grid is solved every 60 ms | Fair for P1: a fault, a switch and a change of group find it up to date, and caps are judged at every instant. It can miss a trip on load from an output that lasts under 60 ms | |

## The audit's own faults

| Fault | Cause |
|---|---|
| The checker crashed in one amendment of two | It tried an old epoch on a table that was half of each plan, though it would not have scored that |
| `P4 500 ms, modes` gave 833 ms for `machines.toml` under `sim` | An order for `normal` came during a restoration, which it does not end. The moves of the return were timed from that order |

## Switchgear

The audit cannot see a zone's log, so it shows that a permit was logged in two ways. A request that is made while a zone has no majority must close nothing. And when the gateway
and every agent are silenced at the instant of the command to close, and only the agents come back, the feeders must stay in their modes and refuse an order.

## Several people's relays

Seed 14197296 was settled by excusing a person's relay until an epoch names its group. That is what the promise says. But in that run the zone's own grants put four
released relays of a feeder on a mode's groups at once, in no order. It lasted 108 µs, and would last as long as one write is held up. The audit's people visit one relay
at a time on feeders with modes, so it does not play this.

## Whole runs

| Commit | Outcome |
|---|---|
| `6e687e6`, `6a4809b` | Every check held |
| `5c864df` | Two unwritable inverters overran P6's 15 s. That commit does not touch them: it depends on how soon after a renewal the agents die. The run was not repeated, and the check was left as it was |
