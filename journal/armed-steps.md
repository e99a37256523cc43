# Armed steps

## Problem

A change of mode has about three waves, and each went back to the leader. On `feeder` the later waves took 25 of 40 ms, and on `feeder-lte` 249 of 367.
Yet under `serve` the relay that waits and the one that it waits for are in one process.

## Design

The leader grants a step as soon as all that it comes after are *on their way* in the same process, and lists those as its **cues**. Such a grant is **armed**.
Each node posts its reports on its process's **board**. An armed grant waits until the board shows the very reports on which the leader would have sent it.
To the leader it is a late message: it widens what the relay may be on as it sends, and only an answer narrows that. So the safety argument of a change stands.

| Question | Rule |
|---|---|
| Who shares a process? | Each node names a random number of its process in its reports. Nothing is configured, and no route is needed. A node of an earlier release names none, and must never be armed, since it would skip the cues |
| What is a cue? | A relay, a group, and the first grant of that step in this term. So a wrong idea of who shares a process costs only time |
| What is armed? | Only a step of an open change, forward or back. The group that would cue a lease can end by itself |
| What voids it? | Any later grant. The leader sends one as soon as it would no longer grant the step. The node also voids it when a neighbour reports a person |
| What does a hold do? | Nothing of its own. It turns round a change that serves a switch, or one that restores reclosing, and that voids their steps. A fast trip goes on |
| When is an answer owed? | From when the leader would have asked for one anyway: it has the cues, or a poll is due |
| What follows a lapse? | The node answers without moving. That step is then granted only plainly |
| And a side step? | It is granted over the armed step, with no answer first. If the armed one has been made, the node refuses it, since a grant names where it sets out from |
| Slow devices? | One that takes over 100 ms to answer is not armed. A lapse would cost it a reading |
| People and releases? | Nothing is armed while a change is halted, so the rules for [released relays](releases-in-an-open-change.md) meet only plain grants, or armed ones that are being voided |

### One expiry, for arming and for standby nodes

A grant may have `Until`, a reading of the node's own clock. After that the node treats it as a mere request for a report. It also caps the command's `By`, so a node that freezes after deciding sends nothing.
The node knows nothing more, and each use differs only in how the leader picks the value:

| Grant | `Until` | What rests on it |
|---|---|---|
| Plain | None | It must still land after 2 s of delay |
| Armed | The usable stamp, plus its age, a round trip and 1 s | Only how late an unwanted step can be made |
| To a relay with [a standby](standbys.md) | The usable stamp plus 5 s | Safety: a successor waits that out |
| Both | The earlier | |

A standby must not add the stamp's age, since a deposed leader could then go on granting. Arming must add it, since a metered relay's stamp may be nearly a minute old.

## Gain

These are from `go run ./bench -sim -serve -only feeder,feeder-lte -seed 9000 -moves 20000`: 120 feeders, three runs, 540 samples. Times are in ms of virtual time, so they leave out a busy machine.

| Line | | Median | p99 | Worst run's p99 | MB a day for a relay |
|---|---|---|---|---|---|
| `feeder` | Before (993c541f) | 39 | 40 | 43 | 14.0 |
| | Armed | 28 | 29 | 31 | 13.8 |
| `feeder-lte` | Before | 295 | 367 | 384 | 28 |
| | Armed | 142 | 220 | 230 | 31 |

The floors with one process are 20 and 122 ms. The first wave of `feeder-lte` alone had a p99 of 171 ms, so [more was done](#one-signature-for-a-process).
The gain is for a substation behind a slow link. A modem on each pole gains nothing.

On real processes, two feeders with 50 ms of delay moved in 183 ms under `--serve`, and in 410 with a process for each node. That was one run of each, on a crowded machine.

Three relays in three waves took, in a test's virtual time:

| Relays' links and devices | A process each | One process |
|---|---|---|
| 40 ms, metered or not | 222 ms | 64 ms |
| 2 s, metered or not | 10.0 s | 2.0 s |
| 40 ms, and answers in 40 ms | 425 ms | 267 ms |
| 40 ms, and answers in 1 s | 5.8 s | 5.8 s |
| 40 ms, and writes in 1 s | 3.2 s | 3.2 s |
| 2 s, metered, and writes in 1 s | 13.0 s | 13.0 s |

## What was tried

| On `feeder-lte` | p99 | Worst run | MB | |
|---|---|---|---|---|
| An armed grant goes ahead of its certificate twice, and never in full | 278 | 384 | 27 | In the one run that was traced, three had to be granted plainly, each after the leader's whole patience |
| The same, and the first wave's go ahead twice too | 221 | 252 | | The three runs are too few to credit that change with it |
| It goes ahead once, and again in full, like any step (six runs) | 218 | 230 | 31 | Chosen at first |
| The same, and every step goes ahead twice (six runs) | 207 | 213 | 35 | 5% sooner for 13% more bytes. It is `Insist` for `Send` in `sendAhead` |

The first guess at that tail was that an overdue poll voided the armed grant. The guard against that stayed, but it changed no figure.

Two faults showed only when each case was timed against a process for each node:

- An armed relay was asked nothing until its grant lapsed. Behind a slow relay, its silence was noticed late, and the head's side step came after 1.34 s and not 0.92. An answer is now owed from when a poll is due. The models do not have this rule.
- After a lapse, the plain grant passed for a repeat and waited for a retry, which cost 73 ms.

These were considered and not built:

- **The node acknowledges an armed grant.** That is one more datagram for each move, and the leader needs it only if something else has gone wrong.
- **The leader voids the armed step before it grants a side step.** That delays the side step by a round trip, which may be 4 s.
- **The node stores and reads while it waits.** It would save most of the 3 ms by which the later waves exceed their floor. But a stored move that is never made lets a restarted node take a person's choice for the zone's.

## One signature for a process

A step that goes ahead of its certificate waits for a follower's signature. Each of a feeder's 40 relays waited for its own copy, so the feeder waited for the slowest of 40, and one feeder in three lost a grant.
Nodes now pass each signature to their neighbours, so the feeder waits for the quickest. No rule changes, since a signature is verified wherever it came from.

| `feeder-lte` in virtual time | Seeds | Median | p99 | Worst run | MB |
|---|---|---|---|---|---|
| Armed steps | 9000, three runs | 142 | 217 | 237 | 31 |
| Signatures are shared | | 119 | 199 | 209 | 31 |
| And each step goes ahead twice | | 109 | 178 | 191 | 35 |
| Armed steps | 31000, six runs | 143 | 226 | 251 | 31 |
| Both changes | | 109 | 183 | 194 | 35 |
| **Both, and an armed step then goes in full only once** | | 109 | 178 | 192 | 32 |

The last two rows differ by less than their intervals, which are about 12 ms each way. Three more runs, from seed 52000, gave 174, 175 and 177. **So the goal of 180 ms in the worst run is met on some seeds and missed on others,** before any real machine's delays.
The likeliest cause of the rest is an order that arrives while an epoch is in flight, and so waits a round trip. That befalls about 3% of them by arithmetic, but it was not traced.

## The price

An armed relay counts as possibly moved. If its node dies, it keeps the way back from closing, even though its cue never came. Before, only a relay whose turn had come could do that.
The leader could rule the move out once the grant has expired and the cue is known not to have been given. That is not built.

## Evidence

- The checker fails a search in which a node still holds an armed step 6.2 s after it came. That is a second and the longest round trip that a leader allows for.
- `models/armed` and `models/expiry` hold in seven configurations, with a bridge and a bypass among them. The usual run has four or five grants, under a million states each, and about a minute of one core in all.
  With seven grants for two relays, six for two leaders, or five for three relays or a side step, they held once, at up to 7.8 million states. Each of their 21 rules fails when it is taken out, there and in a Go test.
- The simulator's scenario key `links.served` is the share of relays in their substation's process. The search draws 1, 0.7 and 0, and found each of three planted bugs in about ten seeds each, starting on a grid with modes.
- No seed has failed: 1,575 on grids with modes with the last version, and 2,050 with earlier ones, of which 1,500 were on any grid.
- With all relays on one board, the tests of `internal/protocol` passed on the first version, but for four stories whose moves come sooner.

## What is left

- Time it on real processes beside the rival, with `feeder-kill` and the nodes' cores. Each posting is offered to every neighbour, and an open change looks at each relay once more in each step.
- Run 50,000 fresh seeds, and the audit.
