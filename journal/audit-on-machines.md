# Auditing real machines, amendments and bypasses

## Problem

Fast trip through power losses had been judged once, from the emulators' logs, by a script that was not kept. Nothing audited amendments, bypassed
relays or live islands, and `check` could not read the history of an added site.

## Where the record is kept

| Option | Result |
|---|---|
| Emulators beside their gateways, and their logs merged | Not built: machines' clocks differ by milliseconds or more, which is as long as a wrong order lasts |
| `spread` alone | It has the true grid, but no API and no `ctl` |
| **One machine is every relay and every client** | One clock, and the live checks as they are. The relays never lose power with their gateways, so `spread` is played as well |

One machine cannot answer 4,800 gateways every 20 ms. Fire-risk feeders are polled every 250 ms, and the rest report by DNP3 events.
A move is read back at once either way.

## What it found

| Finding | Outcome |
|---|---|
| A new zone waited for ever for the position of a refused transfer. It named nothing in `waits_for`, blamed its relays in the alarm, and showed no obstacle in a preview | It names the switch |
| In a rollout the API's folder had a `rollout.json`, which the manual and the example would start as a node | Renamed. The audit takes every JSON file for a node's |
| Under `spread`, a loss of power put relays back on normal's default and ties back home, so modes seemed to break P1 and P3 | The test bed keeps both |
| A short audit failed once: a rollout was refused for a relay in local control. A person's visit had fallen between two readings, on the relay with no heartbeat | The refusal was true. The audit now makes that visit on purpose, and releases only that relay |

Its own false alarms: it took a new timer for no new setting, judged the place of a removed relay, and wanted a zone to speed up in the very epoch that
logs the end of a transfer. It also scored a second look at what it had waited for, which a newer status could spoil.
At a load of 130 on 32 cores, heads with a timer of 0.32 to 0.43 s lost 8 leases during two amendments, and 8 outside them. So `others run on` judges only longer timers.

## Replaced checks, read again

| Check | Verdict | Now |
|---|---|---|
| `TestOperationsOnRealProcesses`, pace cut from 8 s to 3 | Weaker: nodes were never a step apart for longer than a lease | 8 s again |
| `P5 pickup`, live, looser by W | Weaker than it need be. It allowed any number of writes in W, and saw no pickup that came as a DNP3 event | One write, and a confirmed event counts as a read. The first release's "none" cannot return: node and driver run side by side, and P5 now rests on the relay |
| `P5 pickup`, history | Weaker than P5: it excused any fallback after a trip | The stagger must have passed |
| `events true`, for a relay that boots | Weaker: the time of a doubted event had no bound | No earlier than the loss of power |
| `mode order`, with a relay left out | What waited for that relay was free of what the relay waited for | The order holds through it |
| `dwell` and `daily switches`, for a boot | Fair: no relay booted before | From the true loss of power |
| Times to fall back, without a newly loaded relay | Fair: a figure, and no check | |
| `plant left alone`, `P3 epoch rises`, `events told`, `metrics true`, `panel undone`, the rollout's seed | Fair: each follows a promise that changed, or was unsound | |

## Runs that failed

| Run | What failed | Cause |
|---|---|---|
| `attend`, first try | 27 of 243 commissionings, before any power loss | The audit ran them all at once, and gateways of different machines share ports. It was stopped, and now takes a machine at a time |
| `machines.toml` at e60e09b, with `--devices` and 15 power losses | The product's checker: convergence, and P4's 500 ms for 82 of 4,824 moves. No margin was short in 627 faults | Emulators came back on new ports. A pass covers the address, so those relays stayed on their defaults. Not fixed; the same run without `--devices` held |
| The same | The audit's `convergence` and `mode reached` | It took a zone whose agents had all been dead for 10 s for a calm one, since a loss of power is no injected failure |
| `all` at e60e09b, at a load of 40 to 175 | `undisturbed`, once | A timer of 0.32 s ran out in a pickup, while the leader reloaded its keys. A pulse came before the dropout. Starvation is likely, but a reload does run on the node's loop |

## Earlier runs

One run of `all` at commit `c06aaa7` took 4 min 52 s on a 32-core virtual Xeon, while a seeded search kept 16
of the cores busy. Every check held, and each control and blunder was caught.

| Part | Extent | Least margin | Longest fallback |
|---|---|---|---|
| Live | 20,839 requests | | Within 5 s |
| Operations | 13,308 requests; 43 changes at the panel, each undone within 104 ms | 0.304 s in the rollout | Within 5 s |
| `run` | 134 faults | 0.303 s | 4.74 s |
| `sim chaos` | 1,212 faults | 0.3001 s | 4.63 s |
| `sim`, a rollout | 109 faults | 0.304 s | 4.85 s |

`chaos` is never calm for long, so only the other parts judge `P4 500 ms` and `convergence`.

Every check that `check` made held on these histories from real machines. The first is the
[run with power losses](scale.md#long-runs-and-power-loss), of the same product code. It has zones cut off for 20 s and every
agent dead for 22 s, which made 792 checks of `P4 fallback` (longest 4.75 s) and 332 of `P6 release`.
The others are of that code too, and test neither.

| History | Acknowledgements | Least margin | Moves in calm zones, p99 |
|---|---|---|---|
| 6 machines, 24 power losses, seed 55579 | 59,359 | 0.302 s | 44 ms, with 29 ms of clock error |
| [24 and 72 machines](figures-not-repeated.md), seeds 9201 and 9202 | 38,761 and 106,960 | 0.304 s | 29 and 33 ms |
| 240 machines, seeds 9203 and 9204 | 316,246 and 314,265 | 0.304 s | 39 and 36 ms |
| 240 machines, 11 of them lost, seed 9205 | 311,244 | 0.304 s | 43 ms |

**Fast trip through power losses** (commit 97f4bac) was a real deployment of the mixed Larkspur, grid seed 9401, on twelve machines: the API, three of agents, four of
gateways and sites, and four of emulated relays, a third each on DNP3, MMS and Modbus. The 249 relays with ladders were commissioned over their protocols.
For five minutes `ctl mode fast-trip --all` and `ctl mode normal --all` were given in turn, for the 36 fire-risk feeders.

| | |
|---|---|
| Power losses | 20: ten of one machine of agents, five of all three at once, and five of a machine of gateways. Each lasted 2 s |
| Orders | 332, and none failed. The median took 0.18 s from command to confirmation, and the longest 4.8 s |
| Changes of group, in the emulators' own logs | 481,283. None was out of the plan's order, and no relay was leased beside one in the mode |
| Confirmed orders | Each was in force on every relay until the next was given |

The emulators never lost power, and no faults were thrown. Removing one move from their logs made that check fail.

### Before switchgear was audited

On commit `5d0926b`, one run of `all` held every check and caught each control.

The figures below are of the run before that fix, on the product of commit `5625e9a`. It took 7 min 36 s on a 32-core virtual Xeon, at a load of 6 to 285. Each control and blunder was caught.
**Every check held but in Operations,** where none of the failures was of a promise P1 to P8:

| Check | What happened | |
|---|---|---|
| `P5 pickup` | A gateway tries an unwritable relay by selecting the group that it is already on. It did so 12 times in a pickup that it had read. The relay refused, and no group changed | Fixed in `5d0926b` |
| `pass revoked`, `commissioned` | A pickup met the missed fallback, and [excuses it](../docs/promises.md#what-is-assumed) | The audit's mistake, corrected |
| `undisturbed`, when Operations was then played again | During a rotation of keys, a pickup of 1.5 s held up a relay's move, and its lease ended. It was on its default for 12 ms | [The check's mistake](audit-of-leases-and-switchgear.md) |

| Part | Extent | Least margin | Longest fallback |
|---|---|---|---|
| Failures; Modes | 20,442 and 6,643 requests | | Within 5 s |
| Operations; Amendments | 19,845 and 24,169 requests | 0.300 and 0.304 s while relays were loaded | Within 5 s |
| `run`, two histories | 313 faults | 0.301 s | 4.37 s |
| `sim`, eight histories | 9,024 faults | 0.300 s | 4.68 s |

The machines are virtual, and a power loss drops their unsynced writes. Both runs have seed 9413, and every check held in both.

**Fast trip** (commit `e60e09b`) was `attend` on the mixed Larkspur, with a process for each node, on 14 machines: the audit's, the API's, six of agents and six of gateways and sites.

| | |
|---|---|
| Relays | 4,800. Those of the 36 fire-risk feeders were a third each on MMS, Modbus and DNP3. 242 passed commissioning, and the one with no heartbeat failed |
| Power losses | 28 in four minutes: 9 of every agent at once, 6 of one machine of agents, 4 of one of gateways, and 9 of the API. One lasted 20 s, and the rest 2 s |
| Orders | 238 were confirmed, in a median of 0.13 s. `ctl` failed 146 times, and was given again. The longest wait, with its repeats, was 21 s |
| Changes of group | 339,908, none out of the plan's order. Each confirmed mode held on every relay until the next order |
| Statuses | 26,580 were answered, and none was lost |

Those relays never lost power, and saw pickups but no currents.

**Modes with faults** (commit `3dda19b`) was `machines.toml` under `spread`, without `--devices`: 960 relays on six machines. It had 15 power losses, of which 5 took
substations' relays too, and one every agent for 20 s. In 636 faults the least margin was 0.304 s, and the longest fallback took 4.49 s.

## Power losses at 492c04c

Both runs failed at first. Neither was played again: each record was traced, and judged again where the check was wrong.

| Run | What failed | Cause | Now |
|---|---|---|---|
| `attend` | `record held`, 1 of 195 | A hold was asked for 17 ms after the time in question. The leaders' records date holds up to 76 ms before they were asked for, so their clocks were behind the audit's | Across machines it allows 150 ms, and judges 179 |
| | `mode kept` had no trial | It was judged only when a relay moved in a confirmed mode, and none did | It is judged at each next order too: 1,836 times |
| `spread --devices` | `P4 500 ms`: 1,056 ms | One tie waited to open while another feeder of its substation had a fault, as the simulated ones do | A switch's moves are left out during such a fault: 124 ms over 1,524 moves, of 2,064 |
| | P6, by both checkers | The machine that was dark for 20 s took its emulated inverters with it, so nothing recorded their timers running out. Every failure was one of its sites | The share records them as free. On one machine, 20 s without a launcher failed before that and holds after it |

Orders took a median of 0.97 s, against 0.13 s in the run before. The agents' machines had one core for 60 agents, and were about 90% busy; leaders were deposed 1,078 times.
The earlier machines' sizes were not kept, so the two cannot be compared.
