# Auditing a day of fire risk from two control centres

**Problem.** The audit had last run on `41bdba9`. Reading the manual of `cc2ab66` against its table showed promises that no independent check touched. The product's code was not read.

## The promises

The brief's five are P1 to P5. They and the manual's others are in [`audit/coverage`](../audit/coverage/promises.go), from which [the reference](../docs/reference/audit.md) is made. These had no live check:

| Promise | Checks now |
|---|---|
| A confirmed standing order lasts until its end or its cancelling, and then stays gone | `order stands`, `orders listed`, `order called for`, `order met` |
| It starts and ends with no API, a hold puts its end off, and a zone with no leader gets it later | `order timed`, `order passed on` |
| Either centre may be lost, and a gateway behind NAT may change its address | `centre lost`, `NAT followed` |
| A feeder is never wrongly shown as protected: now, to SCADA, on a metered link or in its history | `shown protected`, `points true`, `history true`, `history whole`, `history kept` |
| A SCADA control succeeds only once it is logged | `controls true`, `control followed` |
| People keep to their roles and zones, and orders have their names | `rights`, `names` |
| A restore has all that came before its backup | `backup keeps`, `backup refused`, `orders listed`, `history kept` |
| `ctl machines` and `can-stop` are true | `machines true`, `can-stop` |
| Settings change while other feeders stay in fast trip | `order stands`, `waiver` |
| `plan --keep`, `settings export` and `settings compare` are exact | `plan kept`, `settings true` |

## Options

- **One new part, in both layouts.** Chosen. Its watchers run through every chapter, so the history and the outstation are also judged during the restore and the rollout.
- **A part for each feature.** Not built. Each would cost two more clusters, and would meet only its own failures.
- **The kernel's network, in place of the audit's.** Not built. It would pass ICMP, so that the causes in `ctl machines` could be judged. But it cannot cut a centre off while its clients still reach it, which found the first two bugs below.

## What it found in the product

| Bug | Shown by | Fix |
|---|---|---|
| An order waited in a cut-off API, and was repeated and cancelled at the other. It came back when the cut healed, and stood for good | 5 of 5 cuts of about 2.2 s. None of 7 trials with a cut of over 5 s | `ce31437` |
| With one metered machine, a cut-off API blamed five sound machines and not its own | 3 of 3 whole runs. Not with no metered machine | `2415c5b` |
| An inverter whose reads restart its timer took the test's limit of 99%, and then refused writes. Its node's polls kept that limit up, against P6 | `P6 release`, once the jammed inverter was replaced as below | `81a20cc` |
| A node began the test of an inverter's timer with no agent running. Its limit of 30% ended 15.4 s after the agents had stopped, against P6 | `P6 release`, in 1 of 2 runs on `fbda66a` | None at the time of these runs |

## Where the audit was wrong

| Check | What was wrong | Now |
|---|---|---|
| `mode reached` | It counted a zone's 10 s from a relay's loss of power, even if the relay took 15 s to boot. The manual has a change wait for a silent relay | They count from the boot. `slow-boot.toml` failed before, and a forgery of it still does |
| `mode recorded` | It read the groups of a past instant by a later plan's numbers. That showed once an amendment gave a feeder its first mode | It takes the plan of that instant |
| `unwritable freed` | Its inverters changed their timers after passing the test, which the promises assume they do not | All still refuse writes, and a new one has such a timer from the start |
| `events true` | It wanted a fallback dated within 0.5 s by a node that had started during the lease. One was 0.8 s early, and said that its time was reckoned | In that case alone, it takes any time at which the lease could have ended. This is less strict, since the manual promises only the doubt |

Three first guesses in the new checks were wrong too. A 404 for a cancelling is no cancelling: an order that waits in a cut-off API still takes effect, as its answer said it might.
Cancelling another's order outside one's zones is refused as `anothers_order`, and not as `forbidden`. An API that hears no zone answers that with `unreachable`.

## Runs

All were on ten shared cores of a machine whose load was 45 to 225.

| Product | Run | Result |
|---|---|---|
| `cc2ab66` | `all`, seed 325218997, before any change | Exit 1, after 36 min. Every history and control held, as did `modes` and `switchgear`. The last three wrong checks above failed, with `P6 release`. So did `sound relay passes`, `others run on`, `readings true` and `metrics true`, while the audit itself was often starved for 60 to 229 ms. That starving caused those four is likely, and not shown |
| `cc2ab66` | `centres --short`, seed 1 | Two errors of the new checks |
| `cc2ab66` | `centres --serve`, seed 2 | The first two bugs. The order that came back stopped the run |
| `cc2ab66` | `centres`, seeds 2 and 3, one in each layout | The same two bugs. Both runs stopped at the rollout's last step, since the audit had not restarted every gateway, and it expected the wrong words in one refusal |
| `cc2ab66` | The restore and the rollout alone, twice | The first stopped there too. The second finished, with two wrong expectations |
| `cc2ab66` | `operations --serve`, seed 3474523329 | The third bug. `inverters follow` failed too, since the audit wanted a new inverter's limit lowered before its output had followed a rise |
| `fbda66a` | `centres`, seed 2788646059, and `modes --serve`, seed 3568577846 | Every check held |
| `fbda66a` | `centres --serve`, seed 2875221314 | The fourth bug. `orders listed` failed too, since it still took a 404 for the cancelling of an order that was never confirmed |
| `fbda66a` | `operations --serve`, seed 708911701 | The third bug. `P1 table` failed too, since the audit lifted a promised limit as it exchanged the inverter |
| `1148a79` | The inverters' chapters of `operations --serve` alone, seed 1481357604 | Every check held |
| `1148a79` | `centres --short`, in both layouts | Both stopped, since the outstation now starts only with `--allow` or TLS. The audit now gives it that |

`all` was not repeated in this work.

## The whole audit at ce64397

Seed 3157454308, on 14 cores of a busy machine, exited with 1. It lacked the fix of 0f46919 for P6. These failures, both under `serve`, have not been traced:

    FAILED events true: t=261.975 s: an event has r0.0 go to group 6 at t=2m21.860535813s
    FAILED P6 release: t=352.399 s: s3 is still at 300, 15.00650561s after losing contact
    FAILED P6 release: t=352.413 s: s3 is still at 300, 15.020783379s after losing contact
    FAILED P6 release: t=352.415 s: s3 is still at 300, 15.02333341s after losing contact
