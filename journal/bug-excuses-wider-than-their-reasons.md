# The checker's excuses were wider than their reasons

**Found by** a review of the changes to the checkers and tests since f9ef0a8. It listed twenty.

## Ten that hid no known fault

| It excused | Now |
|---|---|
| Reclosing beside any failed agent or site, or any doubted relay | Only a primary whose backup cannot leave its lease, which is a known issue. Failures of an agent's disk or link still excuse it |
| Reclosing in `run`, and for 37 s after any failure of a relay once any write had been held | `run` judges it. The 37 s go only to an unleased relay whose node lost its memory, or that failed near a change of mode or across an election |
| A relay that learned an epoch late, if the epoch named another group for it | Only if a relay of the zone has picked up since |
| A zone, for as long as one agent lost a share of its messages to the field | Only until its leader should have made way, as for a full cut |
| On real processes, an order's early end once any clock had ever been wrong | Only while the agents with the right time are no majority |
| In `events true`, any time at which a lease could have ended | Kept: it needs a doubt, and a node that started during that lease. The failure that followed showed [a bug](bug-fallback-after-a-frozen-pickup.md) |
| The audit's timed checks, in `go test` | Kept: [starving does fail them](bug-audit-after-the-fixes.md), and CI's cores are full. `audit all` and `scripts/real-clock` judge them |
| An agent that stopped with any error but a panic | Only the errors of the disks that the test spoils |
| 2% more on steps in mid-fault, with no new sweep | The bound holds on 694 fresh `crowded` grids, from seed 5000 |
| Chosen sets of transfers that were 0.5% short of all sets | Only in a weak fault's phase current, between two bounds. Against the true current in each of the test's 127 sets, the whole guard must be left, and is |

Tests of `run` leave the time to stop reclosing to `scripts/real-clock`, as they do P4's 500 ms.

## Ten that hid a fault

| It hid | Now |
|---|---|
| Reclosing with over 150 ms a hop, or over 5% loss | **Not narrowed.** The fault is a known issue, with [a marked test](bug-reclosing-under-long-delay.md) |
| A primary that ignores pulses, under a scheme that an upgrade kept | [Fixed](default-scheme.md) for upgrades. The search still spares ordered primaries, which need a scheme that is asked for by name |
| In the audit, reclosing on any way from one mode to another | Only to or from `no-reclose`, which is a known issue. Between fast trips it is [fixed](bug-reclosing-between-fast-trips.md) |
| A majority with no leader, unless every agent was present | `check/progress.go` judges any sound majority. It names one case, the known issue of an agent that is out |
| A late write that is taken for a person's choice | That relay alone is left out. The others must stop reclosing beside it |
| A cancelling that got 404, and so ended nothing | [Fixed](bug-order-outlasts-its-cancelling.md). A 404 counts as a cancelling, unless the order was never confirmed and its time is over |
| P4 in a utility's first second, with every memory made on one disk | **Not changed.** A run still starts after that |
| In the trials, a relay that was blind with its own cables off | [Nothing is excused](bug-own-cables-are-off.md) |
| Ten marked tests that became tests of the present behaviour, or went | **Not changed.** They are limits and assumptions, and not fixes. [Three](bug-limits-that-stay.md) have their reasons in one entry |
| A live island whose node starts with no agent | That order of events has a test of its own, `TestALiveIslandWhoseNodeStartsWithNoAgentReturnsOnAnOperatorsOrder`. The island still needs an order |

**Tests.** `TestARelayThatNeedNotMoveLearnsItsEpochInTime`, `TestOnlyARelaysOwnFailureExcusesItsReclosing` and `TestTheChosenSetsOfManyTransfersCoverEverySet`.
After the first changes 800 fresh seeds passed. After the last, so did 900 from 882000000, and 100 that hold writes, every fiftieth from 881000048.
