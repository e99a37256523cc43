# The audit

## Its own devices

Polling the shipped emulators would read a primary and its backup at different moments, and a wrong
order of two switches lasts about a millisecond. So the audit is the relays and inverters itself, and
writes every change under one lock. The cost is that it shares their fate on a busy machine, which is
why it records its own stalls.

## Can it fail?

Four of the search's planted bugs were built into the program, two at a time, and deployed. Three were
caught at once: a primary that slows first, one zone that permits alone, and a restarted site taken for
a duplicate. An agent that keeps its own log on recovery was not, since random wipes never left an epoch
on one disk. The `strand` failure does that, and then two contents for one epoch appeared.

Thirteen more were planted, in two builds, for the checks of the API, monitoring, replays and the record:
among them a site's hold ignored, `Last-Event-ID` ignored, one day too few kept, a failed write
acknowledged, and a link that ignores the receiver's boot. One whole live run caught each.

## One wider cluster

Five agents, TLS and `ctl` could each have had a run of their own. They were put into the one live cluster
instead, so every old check covers them too, and `all` grew from 3 min 45 s to 4 min 53 s. Stolen keys
stay with the protocol's tests: speaking as a node needs the wire format, and a second copy of that would
be longer than the rest of the audit. Failures one at a time found nothing new. The hold, the record,
the late event and the 504 below each needed two at once, which is why `late order` and `gale` exist.

## What it found

| Finding | Outcome |
|---|---|
| A hold was confirmed while a grant was on its way, and two relays then left their defaults for up to 3 ms. One live run in about six showed it | The leader now says whether a relay is settled. A protocol test covers that; the live audit meets the race only by luck |
| A release that was delayed on its way to a follower undid a later, confirmed hold once that agent led. The relay left its default within 0.1 s. The link's rule that only the newest message counts was not enough, since that agent never heard the hold | An order counts only if sent in the leader's term, and needs an epoch of its own. Numbering orders in the log would also do, but boots of the API have no order |
| A gateway died just after a move, with its report lost. The record gave the old group with no doubt until the relay was pinned. It showed once in 1,100 answers under `gale` | The query doubts a group that was assigned and never reported. Doubting every assigned move was simpler, but would doubt each pickup, which is when the record is asked |
| A view that waited 0.7 s for a paused API put a switch's event 0.7 s late | The API keeps each agent's clock by its least delayed view. Keeping only the leader's failed again when a new leader's first two views were both late |
| After a stall, the API measured a round trip of over 5 s to two sites and repeated nothing for that long. Statuses that were saved in 2 ms got 504, 16 s after the last failure | Repeats are at most 250 ms apart |
| A reload with a bad token file took the new keys, and logged `not reloaded`. `RelayInactive` was said to cover a relay that cannot be read, which is silent instead. Nothing tested dwell times or budgets. These were found by reading | Fixed; corrected; now audited, and they held |
| A relay that was 100 ms late recorded its own pause, which excused it and took its samples out of the percentiles | Removed |
| Behind a late breaker, a backup could trip far ahead of its curve and pass | The excuse needs a trip no earlier than its settings give |
| With loads in grounded wye, on three utilities of 8 feeders, 16 of 24 transfers were refused and the gain fell from 6.0-7.2% to 0.4-2.4% | The figures for such loads stand beside the others |
| Samples held up by a pickup are left out of the percentiles. In a simulated storm the 99th was 17 ms without them and 409 ms with them | The audit shows both |

## Its own false alarms

On 1,400 seeds of the search it differed from the checker only where it was wrong itself. It took a
relay that came into service in mid-fault for a working primary, and asked for adaptation where the
table allowed none. Elsewhere it expected a released site's limit to be its nameplate, where it is its
wish, and an answer to a request that waited 1 ms. It also wanted a deaf relay shown as silent, though such
a relay still reports its own fallback, truly, and no silent relay in a calm zone, though a gateway is silent
through a pickup that comes between a grant and its write.

The last audit raised two more. It wanted a change of 3 thousandths reported, inside the documented deadband. And on
240 machines it wanted the last report of a site acknowledged, though the site's machine was lost for good
in that instant. Each check was corrected, and then read by someone else.

## Devices, modes and a third cluster

The audit's relays lost their countdown, and took the five rules of the manual instead. They are commissioned by the real command,
which costs 37 s with six groups. Handing the gateways a pass would have been free, but its digest is known only to the product, and
the first attempt at the real thing failed usefully: the audit's relay booted in 0.3 s, and `commission` refused every ordered primary.
The short audit uses three groups, and commissions only the relays with a timer under 2 s.

A change of mode takes about 20 ms, so a failure at a random time would almost never fall inside one. The audit's relay therefore
silences the agents from within its own k-th move, and they are killed afterwards. The state is judged against the plan's partial order,
and not the curves, since the live clusters have no currents; histories are judged both ways.

| Finding | Outcome |
|---|---|
| 56 ms after a person handed a relay back, its node selected the old default over theirs | Their group now stays until an operator releases the relay |
| The record gave a restoration as the mode 0.4 s after it had ended, with no doubt. Two leaders had died within a second. It showed once in 383 answers | The record says where no leader's lines reach. The audit then dropped its own excuse for holds near a kill |
| A fallback that a pickup put off by 0.84 s, while the connection was down, was dated by the timer with no doubt. A relay was announced as heard while it could not be read | The event has a doubt; no such event |
| `groups.csv` lacked the modes' groups | Written, and compared with the plan |
| In 600 random scenarios the test bed's checker called three runs broken that were not: a tie that waited for a fault in the other zone, and a head in local control that opened first | The checker was corrected |
| In a restoration a bolted fault of 1,115 A had no backup, whose pickup was 1,165 A | The plan names this. The audit counts such faults, and does not fail them |

Checks that were wrong for the new product, and what replaced them:

| Check | Why it was wrong | Now |
|---|---|---|
| `panel undone` | The opposite is promised | `person wins`, `leases end`, `local shown` |
| `P5 pickup`, live | Node and driver run side by side, so a write can follow the read that first shows a pickup. The relay refuses it | No write over W after that read. This is looser by W |
| `plant left alone` | A new gateway adopts the limit, and follows the sun down | No cut below the least sun since its start |
| `P3 epoch rises`, live | It compared answers whose requests overlapped | Each is compared with those that ended before it began, and every live one counts |
| `events told` | An event has the epoch at which the API saw it | That epoch, if before the next order's and within 0.5 s |
| `metrics true` | A leader's series are left out until one answers; an inverter that takes no write promises its nameplate | Wanted once a zone is live; not counted as unbound |
| The rollout's grid seed | The new planner's settings for it cross nowhere, so `wrong_order` was no blunder | The next seed |

## Holds by id, and what a feeder must not do

The checker had one client for each thing that is held, so it could not see one person's release lift another's hold. Three crews now hold one relay at once, and each
hold is followed by its id through every live reading. The relay has no leases: one with leases would be held nearly all the time, and the other checks would lose its moves.

A person's relay counted as on any group, so neither the order of releases nor a false `finished` could fail. Those two checks use the true groups. Their chapters, and those for
a hold against a switch and for `begin` in mid-change or on old disks, take a minute, so only the whole audit plays them. The short one has their forgeries.

| Run | Failed | Cause | Outcome |
|---|---|---|---|
| `5a22e14`, seed 239081141 | `others run on`, 3 of 1,255 | The load rose from 36 to 171 on 32 cores in that run. The audit itself stalled within 0.6 s before each lapse, requests took 0.3 to 0.7 s, and the first relay's timer is 0.82 s. Each was leased again within 0.3 s | The check stays. It held in the next run, at a load of about 16 to 34 |
| Modes alone, seed 289411165 | `metrics true`, once | `zone_holds` now counts holds, and the check counted things held | It counts each crew's hold |
| `f701e74`, seed 4178265218 | `switch follows`, once | A Modbus controller accepted the command to open and ignored it. With neither `alive` nor `direct`, the gateway then doubts it for good, and never repeats the write. The seed decides whether that fault meets that protocol | The controller has no converter, so its profile says `direct`, as the upgrade step asks |

The audit also gave each request its own reason, so a hold that it repeated after a timeout would have become two. A repeat now keeps its reason.

## Earlier runs

### On one machine, before holds had ids

On commit `f1cd43d`, `go run ./audit all DIR --seed 916852445` catches each control and blunder, and **holds every check but `every check made`**, so it exits with 1.
That is one run, of 6 min 59 s on a 32-core virtual AMD EPYC, at a load of 2 to 11 and under `nice -n -15`.

The failure is a gap in the audit, and no broken promise: in Failures, nothing puts `P6 permits` to the test. That check needs a permit that is asked for over 15 s after
the agents go, and answered before they return, and the clients draw their requests at random. Operations and Amendments make the check five times, and it holds.

| Part | Extent | Least margin | Longest fallback |
|---|---|---|---|
| Failures; Modes | 21,461 and 9,325 requests | | 4.37 s; no lease to lose |
| Switchgear | 13,571 requests, and 143 commands to move | | No lease to lose |
| Operations; Amendments | 22,400 and 26,632 requests | 0.300 and 0.304 s while relays are loaded | 4.13 and 4.26 s |
| `run`, two histories | 320 faults | 0.301 s | 4.39 s |
| `sim`, eight histories | 8,967 faults | 0.301 s | 4.72 s |

The live fallbacks are read from the diaries, and leave out those that wait for a dropout. There, no inverter stays limited for more than 13.3 s without its agents or its node.

### Through power losses

The machines are virtual, and a power loss drops their unsynced writes. Both runs are of commit `492c04c`, with seed 9517. **Each failed two checks as it was played, and neither
has been played again.** [Three were the audit's mistakes](audit-on-machines.md#power-losses-at-492c04c), so the same records were judged again with those corrected. The fourth is P6, below.

**Fast trip** was `attend` on the mixed Larkspur, with a process for each node, on 14 machines: the audit's, the API's, six of agents with one core each,
and six of gateways and sites. Every corrected check holds on its diary.

| | |
|---|---|
| Relays | 4,800. Those of the 36 fire-risk feeders were a third each on MMS, Modbus and DNP3. 282 passed commissioning, and the one with no heartbeat failed |
| Power losses | 24 in four minutes: 4 of every agent at once, 3 of one machine of agents, 7 of one of gateways, and 10 of the API. One lasted 20 s, and the rest 2 s |
| Orders | 52 were confirmed, in a median of 0.97 s, with the agents' cores about 90% busy. `ctl` failed 44 times, and was given again. The longest wait, with its repeats, was 40 s |
| Changes of group | 74,522, none out of the plan's order. Each confirmed mode held on every relay until the next order |
| Statuses | 9,580 were answered, and none was lost |

Those relays never lost power, took only three leases, and saw pickups but no currents.

**Modes with faults** was `machines.toml` under `spread --devices`: 960 relays on six machines. It had 7 power losses of one machine, one of them for 20 s, and one of all six.
In 616 faults the least margin was 0.306 s. Every corrected check but P6's holds on its history, and nothing put P4's 5 s to the test.

**P6 is not shown by this run.** The emulated inverters of the machine that was dark for 20 s died with it, so the history has them limited throughout. `spread` now
records their loss of power, which has been tried only on one machine.

## The run on f701e74

`go run ./audit all DIR --seed 4178265218` on commit `f701e74` is one run of 11 min, on a 32-core virtual AMD EPYC at a load of about 16 to 34. It caught each control and blunder.
**Of 123 checks, `switch follows` failed once, so it exits with 1.** A Modbus controller ignored a write, and its profile had no `direct`, so its tie stayed closed, with an alarm.
That is a [stated limit](../docs/devices.md#what-is-believed), and it ended the Switchgear part early. The audit's profile now has that key, and with it that part holds on the same seed.

| Part | Extent | Least margin |
|---|---|---|
| The five live clusters | 95,423 requests | 0.300 s while relays are loaded |
| `run`, two histories | 266 faults | 0.301 s at inception |
| `sim`, eight histories | 8,159 faults | 0.301 s at inception |
