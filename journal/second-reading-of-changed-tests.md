# A second reading of the tests that changed

An independent reader, who wrote none of the change, read each edit to an existing test, checker, story, planted bug or test script from 9c82d2f to 233aad6.
Was the old test wrong under the promises, and is the new one as strict? No edit was found to hide a wrong answer. Four go with a narrower promise, and one planted bug is now easier to find.

## Checkers

| What changed | Verdict | What the reader did |
|---|---|---|
| `dropouts.go` lets relays stay slow while a chronic link rests | **Narrows convergence and P4's 500 ms,** never towards a faster group. It was too loose: one relay's rest excused its whole zone, and each drop-out doubled it. One every 20 s earned an hour within five minutes, where the zone rests for one | A relay's rest now excuses only it and its backups, and doubles once per rest at most. Added `TestOnlyAChronicLinkExcusesASlowGroupAndOnlyForItsRest`. The checker still counts a failure that is too brief for the zone to notice |
| `keptOpen` lets a withdrawn switch stay open beside an island | Right, as closing it could join the island to the grid. Too loose: an island on either feeder would do | Only the feeder with its section counts now. 1,500 fresh seeds pass. It has no test of its own |
| `cutFrom` excuses `waited` | Sound. It was excused before the report and after the epoch, and only from the sample of P4 | |
| A fuse-saving shot, and relays off a fault's path | The old verdicts were wrong. The last shot is still judged, and so is a trip before any nearer relay | |
| Faults beside an island, rises that were followed, `Unordered`, an unfinished audit, the trials' inrush and reset | Stricter, but for inrush on dead buses, which draw none | |
| The test bed's dispatcher withdraws a halted switch | Needed. But it acts at once, so no seed keeps a switch halted, or notices a needless halt | Saw that the tests of `HALT_WHEN_OPENED` and `REMEMBER_HALT` fail without their rules |

## Tests

| What changed | Verdict | What the reader did |
|---|---|---|
| `TestAMoveIsNotPutOff…` has 10 ms more | As strict | It fails without its fix |
| `TestAnOvertakenGrantAhead…` has W more | No looser. But it passes without `known.Only` in `agent/grants.go`, as it did at 9c82d2f | Left: no test under `internal/protocol` misses that condition |
| Relay puppets read first, or wait out T | Only their setting changed | `TestAFallbackDoesNotPass…` fails without its rule |
| The stories | Their commands and final groups are the same. A second move waits W | |
| An inverter whose timer fails got 20 s to be free | Too loose. **It also narrows D11's "never limited":** a timer that a renewal does not restart has the site limited for 4 s at each new test | Cut to 5 s |
| The cases of disconnection went | Nothing is disconnected now, and a test says so | |
| A plain Modbus profile is leased | **Narrower than 9c82d2f,** and as 253d071 had it. A converter that stores gets no pass, but one that is added later at the same address keeps it | |
| The audit waits for a restarted gateway's first reading | **Narrows D8:** a request that is set while the gateway is down is no order. That is the safe side, and the changelog says so | |
| The audit and two tests release a person's default, and the audit withdraws ties before a step | The old ones were wrong under M15, or follow the manual | |
| Switchgear is stalled by a pickup, not a silent relay, in two tests and two scripts | As strict. Silence has its own tests | They fail without their fixes |
| A 504 for the other switch, an unproven tie blocks, each withdrawal needs leave, a reinstate has two orders | The old expectations were the bugs | |
| Nodes are wiped where they were restarted | The same loss as before they had memories. A restart has its own case | |
| Another feeder's disk is set aside, `abandon` works until step 2, numbers are not reused | They follow the new rules, and each refusal is still tested | |
| Seed 559 became 561, `LinkFor(900)`, `tap_neutral`, unsolvable grids are passed over | Sound. The assertions and the least counts of proven grids are the same | |
| The console's past, the record's copies, a calm instant for a hold | As strict, or stricter | |
| The other mended scripts | As strict. Three are stricter, and the random grids have more features | Read, not run |

## Planted bugs

| What changed | Verdict | What the reader did |
|---|---|---|
| Fifteen cases have other seeds or events | Their bugs are the same | Played the old cases on the sound build. All pass, so none was dropped for a real failure |
| `HOLD_STOPS_RECLOSING` names another test; `return-without-an-answer` and `leaveUnheard` take out other lines | They follow the code | |
| `fallback-passes-for-a-selection` is planted with a second guard out | **Weaker.** The bug alone can still happen, in a tenth of its old window, and the search is no longer shown to find it. The search should have been widened | Left open. Its unit test does catch it alone |
| The same bug's case was emptied | An accident, which made `-plant` fail | Put the old case back. It shows the bug as it is now planted |

## New tests, with their fixes taken out

| Fix | Result |
|---|---|
| A section is barred; no permit rests on a silent relay; load is not cut off; an island outlasts its leader; a lockout outlasts a restart | Each test fails |
| A stranger's disk; what recovery folds; how soon it asks again | Each test fails. The spare machine's needs both of its guards out |
| Nothing closes as a lockout ends | **The test passed on the code that had the bug.** The switch closed, and the step that ended the lockout opened it again. It now watches throughout, and fails without the fix. Three more tests ended a visit that way, and no longer do |
| An answer in pieces is dated by its first question | **No test missed it,** though recovery's safety rests on it. Added `TestAnAnswerInPiecesIsAsOldAsItsFirstQuestion` and `TestANewBootVoidsAnAnswerThatIsHalfFetched` |

## From 2909a51 to b88c14a

Another independent reader did the same, by reading alone, but for the planted bugs' old cases. Nothing was tightened. No edit was found to hide a wrong answer of today's build.

| What changed | Verdict |
|---|---|
| The audit's `P2 majority` dates a repeated status from its first giving | Right for one whose wait ran out. It was too loose, since a refused call counted too. That is mended |
| `Early` spares a relay that ignores pulses and has no ordered backup | Fair: nobody can foresee it. But the search draws only such relays, so **it never shows the lost margin of the others** |
| A dead watchdog is known only once its timer was due | Fair, and P4's 5 s is now tested with no mark |
| Each kill, pause, drop-out, bypass or loss of power counts two switches | **Too loose:** also for a relay that could not have moved. It excuses only a slow group, under `daily_switches` |
| `Unfollowed` waits for a slow sync | Fair, and bounded. **A little loose:** one slow disk will do, though a majority is sound |
| `noteIdle`, `takeBack`, and the release of a default that was left in mid-visit | Fair. But the operator releases so readily that a needless wait for a release would pass |
| `run` waits 3 s more if a site abstains at its start | **Narrower:** its scenarios no longer begin in that time |
| A paused node may not undo a choice; an early fallback ends leases; a zone must work round an agent without the field | Stricter |
| The timers' real-time bug, `begin-at-the-old-epoch` and `followAnyTerm` take out a second guard | Fair if that guard makes up for the bug, which was not tried. None is shown to be found alone |
| Four cases have other events, and four wipe a node that they killed | The eight old cases pass on the sound build, so none was dropped for a real failure |
| A withdrawn tie must not reach home, in `TestALockoutKeeps…` | Follows the new rule. **Loose:** open and away both passed. It now requires away |
| A copy behind a shaper may queue 120 ms and a burst | **Loose by 78 ms:** the burst is credited to the queue and to the limit. The old case is as it was. [Since tightened](bug-copy-overruns-a-shaper.md) |
| `begin` leaps; only commissioning ends a doubt; no interim answer; an inverter's late write and timer; a bypassed relay's group | They follow the new rules, and are as strict |
| The mended scripts | As strict, or stricter, with two exceptions. `operator-departing-site-unheard` starts from any saved status, not only off. `check-procedures` answers a question about a bypass, so a needless one would pass |

## From b66dada to e28f143

A third independent reader did the same. No edit was found to hide a wrong answer. Four were too loose, and are tightened. Two go with a narrower promise.

| What changed | Verdict | What the reader did |
|---|---|---|
| Every seed, stored case and audit scenario sets `kept_off` | Each plays as it did. **Too loose:** no seed tried inverters that may wake, which are the only kind that a gateway has | Every other 10,000 seeds now do, and `go test` plays 100 of them. The search's stored cases pass without `kept_off` too. Of 9,500 such seeds, **two break P4's 500 ms**: see below |
| P6 counts from the loss of the agents, if an inverter's link returns after it | The old verdict was wrong. **Too loose:** it also excused a node that had died, or been cut off, before them | It counts from the earlier of the two. `TestAnInverterOutlivesItsNode` has four more cases, two of which failed before |
| The holds got 40 s for 20 on the thinnest link | **A limit was doubled,** though the longer watch is stricter | They must come in 20 s again, and the watch lasts 40. They come in its last tenth of a second, on every run |
| `TestAReadingShowsALeave…` no longer repeats its order before the reading | Right, as a denied repeat now ends the leave. **Too loose:** the denial itself went untested in that case | It repeats the order after the reading |
| Commissioning that is killed may leave a relay on another mode's group | **Narrower.** The old test forbade that, and was not wrong. It gave way to a worse bug, and the changelog says so. The new one kills after each command | |
| Open switchgear loses its order when its gateway restarts, in five tests, the audit and `models/order` | The old ones required the bug. **Narrows D8,** to the safe side. `LOG_USE_FIRST` went with its code | The tests of `OPEN_LAPSES`, `REMEMBER_HALT`, `READ_BEFORE_MOVE` and `CALL_TO_OPEN` fail without their rules |
| A moved gateway's relay may fall back, in order | The old test still fails, but asked for more than P1. The new one judges a pair, in four kinds of move | All four fail without the fix |
| The oracle takes a sleeping inverter for its lowest band; `suitsRises` passes over pairs between plans | The old one asked for unsafe groups, or crashed. Neither excuses a lost margin | |
| The test bed's operator releases until a relay is back | Fair: a void release must be repeated, and the manual now says when. Stricter where nothing has failed | `every-visit-needs-a-release` is found |
| `noteIdle` notes a write with no answer, and waits for drift | A little wider, and fair: the node cannot tell those from dead logic. It excuses a lost pass, never a group | `forgive-an-early-fallback` and `trust-a-failed-watchdog` are still found |
| The audit times no order while a relay's node is down | Fair, since that zone is not healthy. Its test shows both sides | |
| Switches that a failure spends, slow disks, a copy behind a shaper, a witness that is closed in order, `requireSafeOnceLoaded` | Stricter | The shaper's test fails without its fix |
| An island's descent judges two phases to ground by the phase current | It follows what is now claimed, with three times the tries | |
| `TestAHeadTakesTwoBridgesRatherThanKeepAThirdLevel` went | Its feeder has a sounder bound, and fails it now. Its assertions are kept on another. No test showed that choice any more | `TestARecloserTakesAnEarlyBridgeBetweenTheHeadsTwo` (now `TestAHeadTakesABridgeWithinThreeWaves`) fails without it |
| `twoLeadersAtASwitch`, the rough search of switches, and two planted cases have other events | Their bugs are the same, and the rough search allows less time | Both old cases and the old rough search pass on the sound build, so none was dropped for a real failure. Both bugs are found |
| One seed in 50 has only restarting sites; three stories; a restarted primary gets an empty grant; the API restarts in an amendment; the console's reload | They follow the new rules, and are as strict | The primary's test fails without its rule |

**The two seeds** are 93019243 and 93018706. [The first is fixed, and the second has a marked test](bug-two-late-moves.md). Both cost time, and no margin.

## A second reading of the last fixes, and of changed tests

These changes had been read only by their authors. No wrong answer was found. One figure in the manual was too low, and one rule lacked a test.

### Held writes, and the next selection

The rules are in [a held write that nobody waits for](bug-held-write-is-forgotten.md) and [the next selection](next-selection.md).
All runs were on real processes, with one feeder of six relays, and were judged by the emulators' own logs. A reboot or a move was made by raising `moves` in the gateway's configuration, which changes its post alike.

| Tried | Result |
|---|---|
| Seven writes under `hold`, `overrun` or `late` for 15 s, on three protocols. Then a move, one or two lost folders, a restored one, restarted agents, or a person who chose that very group and was released | The head was never on fast trip over a relay in normal. The `late` write landed at once, so it shows little |
| 1,803 orders that overtook each other, under `early`, `late` and `slow` | 668 moves of the head to fast trip, all in order |
| `run --devices mms,dnp3,modbus`, with 24 relays, 12 orders and five kills | No promise was broken. It had no faults or pickups |

How long an order took on DNP3 and on MMS, with no pass:

| Before the order | Without `direct` | With it |
|---|---|---|
| A first start, or a reboot of the gateway or of every node | 0.3 s at most | 0.2 s at most |
| An upgrade from f9ef0a8 | 0.1 s | Not tried |
| The order came while the gateway was down, and it restarted | 0.2 s at most | 0.1 s |
| The same, but it was rebooted | 36.9 s | 0.1 s |

The manual gave that last as 36 s, which left out the allowance for a slow clock. It is 36.6 s from the first grant.

### The audit's two excuses

- **A declined transfer** is the only connected one with a wish of 0, and its node vetoes it only while it has no permit. If a permitted tie were shown so, `fastest allowed` could miss it, but `P1 table` judges by the permit.
- **A picture from before an amendment** is known by its signatures. One that fits no plan still fails `P3 signatures`.

Pictures from after a real amendment were then forged in its three zones. A hold failed `hold assigned` in two of them, as did a tie that had closed `fastest allowed`. Sites that had left failed that in all three.

### The shorter warning

Agents were killed or wiped every 5 s in `sim`, on four networks, with eight seeds each. All 32 runs had as many elections as before the change.
On real processes, 40 restarts of a follower under load, with 60 holds to fetch, caused none. No narrow link was tried.

Taking out the warning, or its early end, fails a test. Ending it without waiting for the followers' echoes fails none of the tests of long answers.
That is left, since a word without the warning queues behind the answer anyway, and only time is at stake.

### Changed tests

- The eight stories differ only in times, in which agent wins two elections, and in two moves that now come under the epoch before. That epoch names the same group.
- A fast trip may tie with normal only at 0.03 s, but allowing any tie failed none of the tests of fast trips. `TestAModeThatTiesWithNormalIsFastOnlyIfBothTripAtOnce` does.
- The tests of the signed record, of an order for every head, and of an earlier release's record assert all that they did, or the decided opposite.
- `TestOperationsOnRealProcesses` needs `after = true` only because the head's default no longer changes without it. That rollout still holds in `sim`.
- `TestNewSettingsNeverKeepTheirStamp` keeps every assertion. `BenchmarkMidFault` gave way to sweeps that assert the same margin.
- The tests of lines that only machines feed, and of ignored pulses, follow decided changes, and each has a case that must fail.
