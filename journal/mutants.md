# Mutating the safety rules

Planted bugs are those that someone thought of. `go test ./planted -mutate` takes every condition out of the rules for moving a relay
and closing a switch, one at a time: a term of `&&` becomes true, and any other false. All are built into one program, each behind its number,
since a build for each would cost more than its tests. A mutant gets the protocol's tests without the stories, which would kill any
change of timing, and then 1,500 seeds.

| | Mutants | Killed by a test | By the search | Survive |
|---|---|---|---|---|
| At first | 223 | 117 | 18 | 88 |
| With the files `*terms_test.go`, on 6f7b20d | 225 | 186 | 17 | 22 |

Two of the 22 could do harm, and have since been given tests: a permit in a mode that does not spare the bypassed relay, and a released relay
that goes straight while another is unread. Most of the first 88 were second guards, or reasons for a refusal that no test read.

## The other 20

**The same behaviour**

| Where | Taken out | Why nothing changes |
|---|---|---|
| `mayClose` | `Control != plan.Switched` | Any other site has no mode, which is the next term |
| `watchSwitches` | The return when `m.Serves == 0` | `serving` is then false, and the fields that it clears are clear |
| `watchSwitches` | `Position == plan.Away` | A switch that has answered so is being served. Before it answers, the other term holds |
| `watchSwitches` | `!m.Away`, before a permit | It asks again whether the tables allow a switch that they already allow for |
| `MayMove` | `p.sure == unsure` | Neither `least` nor `most` can equal it |
| `ClosedAgainst` | `Control != plan.Switched` | Other sites stand at Home, and have no mode |
| `against` | `relay != r` | The orders that the planner makes chain a relay's own moves by their place, and do not list them |
| `doubtful` | `doubtUntil != 0` | No reading is asked for at time 0 |

**Only more cautious**

| Where | Taken out | What it then does |
|---|---|---|
| `stops` | `other.id == s.id` | Sends no permit to a switch that is closed already |
| `back` | `at != straight.Group` | A relay that is in its place waits for the others to be back |
| `straight` | `!stand.Theirs`, `len(stand.May) > 1` | Waits where no step suits, in place of going to the end |
| `keep` | `!s.released` | Does not make the fallback of a person's leased group, which the device makes itself |

**Guarded again elsewhere, or only about time**

| Where | Taken out | Why it is safe |
|---|---|---|
| `along` | `!s.Open`, `against(r, at) == Nobody` | The relay is handed to an open change on the group that it has. That is no move, and `MayMove` judges the next |
| `keep` | `mayLease(at, s.deadline)` | The pulse carries its last chance, after which the driver refuses it |
| `keep` | `last > s.pulsed+s.spec.Timeout/4` | One more pulse, within the lease |
| `keep` | `retry < due`, `mustLook()` | A read comes sooner, or by the later test of `stale` |
| `Granted` | `len(u) == maxUnanswered` | It bounds memory. Without it the leader knows more |
