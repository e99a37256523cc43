# The audit follows the manual

## Problem

The audit covered no page that an operator works from. The product's own tests of those procedures call its
code, and its checker caught a rollout in the wrong order on none of 20 grids.

## How a mixed pair is judged

| Option | Result |
|---|---|
| Each fault of the run at its own currents, as the product's checker does | Caught 0 of 40 rollouts with their waves reversed |
| The plan's bounds on the currents | Not built: it would repeat the proof, from the proof's own numbers |
| **Each fault, weakened in steps of 1% with the load between the relays kept** | Caught 10 of the same 40, with no false alarm on 1,000 seeds of the search |

The grids have 14 relays, and some need only one wave, which has no wrong order. In six misses that were read,
the proof's objection was in a worst-case state, such as every site at nameplate, that the run need not have
met. So the order still rests on the proof. On the live cluster's grid, the reverse order fails 6 checks of 28.

The first sweep raised two false alarms in 201 seeds. It compared a backup's forward current with its primary's
forward current, which across a tie is only load.

## Devices

The relays speak MMS through a server of the audit's own, in about 140 lines. Polling the shipped emulator would
have lost the [single clock](audit.md), and tested the product's MMS only against itself.

Commands change one folder, and machines run from a copy of it. Otherwise no machine could be a step behind.

## What it found

| Finding | Outcome |
|---|---|
| After a rollout that lengthened a held relay's ladder, the first epoch certified the old default's number: a faster group. No relay was seen to take it, as the next epoch follows in milliseconds | A new leader takes a held relay's floor from the plan. The operator now holds every relay whose ladder grows, and `hold assigned` fails without the fix |
| A report of a group beyond the ladder was dropped, so the record kept the old group, with no doubt until the relay counted as silent | The record has that group. A protocol test covers it; the audit's half second of tolerance can hide it |
| The pages gave log levels in lower case, and the logs have capitals | The pages were corrected |

## Can it fail?

Faults were built into the program, up to four at a time.

| Fault | Caught by |
|---|---|
| Waves in reverse | `rollout margin` |
| Backstops 1% off in `groups.csv` | `groups.csv` |
| A retired key still accepted; `revoke` keeping the key | `old keys refused`, `P4 fallback` |
| No overlap of keys | `undisturbed` |
| Stopped nodes keeping their files | `rollout withdraws` |
| A group confirmed before it is read back | `P1 table`, `hold kept` |
| A limit believed before `switch_ms`; a restarted gateway lifting the limit | `P1 table` |
| A change at the panel left standing | `panel undone` |
| A refused move stretching the lease; a renewal acknowledged before the watchdog has it | **Not caught.** The gateway's own tests have both |
| Transfers left in that the proof wanted withdrawn | **Not caught.** The least margin in the faults tried was 0.304 s |

## Its own false alarms

It expected a site that takes a new plan to be free at once, where a new life waits 13 s. It took a relay that can
be read but not written for a silent one, a hold on a banned site for an answer from that site, and the undoing of a
change at the panel for a breach of the dwell time.

`P6 release` once looked at a free site in the 16 µs between its new wish and its new limit. A new wish now has the
time that a process has to notice anything, and the wish before it must be met meanwhile.

`inverters follow` once set the sun to 200 thousandths when the weather had left it at 203, and wanted 200 saved. The
gateway rightly reports no change below its deadband of 10. Allowing that much at every step would have hidden a wrong
scale factor. So the sun now goes to 450 first, which alone may be off by the deadband, and the other steps stay exact.

Two corrections had gone too far. Any switch that followed a change at the panel escaped `dwell` and
`daily switches`; now only a return to the group before it does. Any relay in a pickup could be silent; now only
one that was off its default, and so could have been granted a move up.
