# A first node could write beside its standby during a reload

## Problem

The rule for removing standbys (551f875c) was merged with no model. Writing one, `pairing`, showed that it covered only a false alarm. The arguments for standbys assume that both nodes and every leader know of the pair.
Machines are reloaded one by one, so for a time they do not. Three things went wrong, and each had a failing test before its fix:

| What | Cause |
|---|---|
| A standby confirmed its relay in `normal`, and the first node then woke and moved it | That node was frozen with a move from a leader that knew of no standby. Such a move never expires, so no later leader can wait it out |
| A first node that was cut off went on probing a relay that its twin served | Only a node whose own file said `paired` needed a right |
| First nodes that were reloaded before their agents served nothing | They waited for a stint that no leader would name |

The first two need a departure from the sequence of reloads that `deploy` prints, or a machine that is down during it.

## Options

| Option | Verdict |
|---|---|
| Rely on the printed sequence | A frozen machine cannot be reloaded in its turn |
| Let every move expire | It needs a usable stamp for every move of every relay. Not built |
| **The leader's word says whether a node has a twin, and an added standby waits until the first node has answered** | Taken. It removes the node's flag `relieved`, and the first node then drops any older grant by its term |

A standby that is added while the first node is dead therefore does not take over. A new log does not wait, or a relay whose first node is dead could never be read.

## Wrong guesses

- The first node was called a second after the election, and then every 5 s, as any spare is. A system test stops its machine sooner than that, and seed 7495 left a relay unserved for 9.5 s after a cut. It is now called at once, and then each second.
- I left the agents half reloaded at the end of a seed. Five seeds in 122 never settled. Agents that know of standbys ask more nodes in a canvass, which most likely is why the lead kept changing. Each turn to one of them stops the relays for 5 s. That costs only time, and ends with the reload.
- With the usual takeovers and restarts, 82 seeds found neither of the first two faults when they were planted again. With plots of their own, 7 in 102 find each. The false person is found by 2 in 150.

## What is left

A second reader tried these on the real nodes, in virtual time. The first two are [known issues](../docs/known-issues.md), with marked tests in `internal/protocol/reload_test.go`.

- **A log that is lost during a reload can forget a move that never expires, or a right that still runs.** In both, one node confirmed the relay in `normal`, and the other then moved it. The first test passes if the log is kept.
- **A first node that restarts unheard, just as its twin's last stint ends, never learns of its own.** It hears only that it is alone, as it already thought, so it neither forgets its reading nor waits for W.
  It takes its twin's last move for a person's, which held a fast trip up. The model reaches this as `UNHEARD_RESTART_INVENTS`. **It is worse than we had thought:** with a W of 3 s, the twin's write also landed after the zone had closed its change in `normal`.
  The model cannot show that, since its stints begin only once every write is over. Both tests pass if the restarted node is heard. A fix might keep the last stint in the log until its node has answered in it. That was not tried.
- **A first node that knows of no standby never hangs up.** If its relay refuses a second connection, the standby cannot serve until that node is reloaded or stopped. That costs only time.
  [The manual](../docs/central.md) already asks for reclosers that let a new connection replace the old, and now says this too.

The search draws reloads with `unaware`, in one seed of about 72. Tests: `TestAnAddedStandbyWaitsForTheFirstNode`, `TestAnAddedStandbyWaitsForTheFirstNodesDriver`, `TestAFirstNodeThatKnowsOfNoStandbyProbesOnlyWithARight` and `TestFirstNodesServeUntilTheirAgentsKnowOfTheStandbys`.
