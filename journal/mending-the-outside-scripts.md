# Nine outside scripts had stopped judging

**Problem.** About 260 scripts, written apart from the product, each show one old bug on real processes. On 4cca65ba six stopped in their set-up, and three said that their bug was back.
A script that cannot judge guards nothing, and one that cries wolf hides the next real fault. The scripts are not in this repository, so this entry says how to mend them again.

**Cause.** None of the nine met its old bug. Each met a rule that came after it: the product now believes less of a device whose profile has no `direct`.

| Script | Why it stopped | How its copy was mended | Says BUG on |
|---|---|---|---|
| `gateways-charging-battery-shown-off` | The mock inverter's registers all stood still, which counts as unread | The mock's frequency wanders | eb9f02d |
| `devices-charging-shown-as-giving` | The same | The same | 253d071 |
| `devices-leftover-timer-ends-owners-limit` | It gave a restarted node 20 s, and that counts at nameplate for 30 s. Its mock stood still too | It waits up to 40 s more | 253d071 |
| `gateways-signed-stamp-over-dnp3` | With neither `alive` nor `direct`, the settings never showed as checked or wrong | `direct = true`, which is true of the mock | eb9f02d |
| `audit-thaw-closes-withdrawn-tie` | The switch had no `direct`, so a request soon after its node's start was declined. Later, the stopped switch would not take an undated order | `direct = true`, and `Epochrelay-Given: 0` on that order | 253d071 |
| `audit-events-lost-unannounced` | It makes the same early request. That is inferred: on a crowded machine it came late enough to judge | `direct = true` | 253d071 |
| `audit-in-service-forgotten` | It waited 15 s, and a restarted node may wait 30 s for a held write | It waits 50 s | 253d071 |
| `gateways-dnp3-concentrator-invents-a-person` | It took `partial` for the bug, and a relay with neither key is always that | It asks that the change ends, each mock is truly on its planned group, and no person is ever shown. A twin has `alive`, and must reach `fast-trip` | eb9f02d |
| `gateways-dnp3-boot-loses-flags-for-good` | The same | The mock checks that it is asked for flags again after each restart, and must reach its group. A twin has `direct`, and must reach `fast-trip` | eb9f02d |

To run on 253d071, the rigs must leave out the inventory's newer keys, and give `--data` only to agents.

## Choices

| Option | Result |
|---|---|
| Give every mock `direct` | Rejected for the last two, whose bugs need a profile without it. With it, eb9f02d reaches fast trip after losing its flags. `deploy` refuses a new relay with neither key, so their rig deploys with `direct`, and again without |
| Give inverters `direct` | A wandering register keeps the profile as it was, and the frozen logger's script still says BUG on eb9f02d |
| Give `direct` only to the two switches that stopped | Rejected. A declined request closes no tie, so other scripts could pass without reaching their trigger. All emulated switchgear now has it |
| Date every order that has a key | A date helps the API, and so weakens the scripts of repeats. The rig sends none until it gets 400, and then the first try's. All five still say BUG on eb9f02d |

## Others that were mended

- `devices-slow-inverter-freed-late` spoiled an inverter's timer while that was still being tested, since the test sets limits too. Waiting for a promise did not help, so it waits for a limit that has lasted 15 s. It also timed from any datagram, and so gave negative times. It now counts only the agents', and measures 10.5 to 13.4 s against a bound of 15. On 253d071 it said BUG in one run of two.
- `audit-record-copy-falls-behind` took an honest "could not be read", on its lossy link, for a lost record. It asks for those times once more. 253d071 still loses 126 answers of 162.
- `clients-fallback-misdated` met the lease that a restarted node now lets run out. It judges the fallback within the outage, by the first event.
- `admin-interrupted-amend-leaves-links` seemed to need a quiet machine. In truth a shell's background job ignores SIGINT, and `amend` inherited that. The script now restores the signal, and says BUG on eb9f02d.
- `core-failing-disk-blocks-recovery` tried to raise its hard limit on file size. It now changes only the soft one.
- `net-dead-neighbours-fill-buffer` used `os.pidfd_open`, which not every build of Python has.

## What they found

The new twin with `alive` showed a real bug, which 4cca65ba and eb9f02d have too. A sound relay whose `alive` steps once a second was `silent` for good, and a fast trip never moved it.
Each reading waits for a step, and the leader allowed only three write bounds. Steps of 0.1 and 0.25 s worked, and at 0.5 s the order outlasted its wait.

Since the leader waits for a slow reading, such a feeder reaches fast trip. On 5b951e4e the twin still says BUG, because the relay is called `silent` for 0.1 to 0.2 s now and then, and the mode is `partial` meanwhile.
The likely cause, not yet tried: a reading takes anything up to one step, and the leader's allowance goes by the shorter of the last two.

## On the new engine

All 261 scripts ran on f9a8efbf, on a busy machine. 206 were right, one showed a stated limit, and 54 could not judge. Most of those stopped because `deploy` now refuses switchgear with neither `alive` nor `direct`.
The copies had not been kept, so they were mended again from the table above, and those 55 ran on 3db05ad7. Four show the four stated limits, and the other 51 are right.

- The two scripts of relays with neither key at first asked less than their originals. Each now requires, within its original's wait, that every mock is on the plan's group, the change has ended, no person is shown, and those relays are the only shortfalls.
  One also requires a reading with flags after each restart. Both say BUG on eb9f02d.
- Both twins were made again, and are right. That with `alive` must stay in `fast-trip` for 10 s, and says BUG on eb9f02d. It needs `alive_ms = 1000`, without which the relay is rightly stale between two steps.
- `clients-export-loses-events` could not judge in two runs of five. Its transfer lasts 0.3 s, and the API, which compares one view with the next, then has no `transfer` event. The reference now says so.

[The later runs](upgrades-installs-and-outside-scripts.md) have their own entry.
