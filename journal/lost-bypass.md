# A new log is told of a bypass, and takes no person's group for evidence

## Problem

A zone that lost its disks forgot which relay was bypassed. It could lease beside it, or enter a mode that needs it. The search hid this: its operator took
the bypass off whenever a log lacked it, and the check on leases excused a lost log. What was left showed as one rare seed after another in `discover`,
each patched by a better guess at the mode.

## Options

| Option | Why not |
|---|---|
| Guess from the groups | A bypassed relay may be on any group, the right one too |
| Read it from the device | A bypass is a switch on the pole, which few relays can see |
| The operator names it in `ctl begin`, and nothing else | The default is then wrong for an operator who does not know |
| `ctl begin` refuses until the operator has named one or none | Everyone would type "none". A new zone looks the same, and must begin with no flag |
| Nodes remember it, and the new log believes them | A node that was cut off remembers a relay that is back in service, and a change goes on without it. The model breaks (`MEMORY_ONLY_DOUBTS`) |
| Ask the nodes in the survey before `begin` | That waits only a second, so a partition gives a wrong answer. Finding the mode already waits for every relay |
| **The operator names it. If they do not, any memory of one keeps the mode unknown until they speak** | Chosen |

The API, a disk that is left and every relay's node remember. If all of them have lost that too, only the operator knows, as with a new zone.
While a relay is out or the mode is unknown, grants are not brief. Otherwise the link carries nothing more.

Two guesses went with it. A relay that is out is no longer dropped from the log to let a mode be found. And while the mode is unknown a relay is
declared out only if `may_bypass` is true: seed 9507131 had one bypassed for fast trip, in what turned out to be an island.

Wrong guess: that a renewal would tell the nodes soon enough. A log that was lost 126 ms after the bypass had told none, so they are now told at once.

## People

The guesses of this section have since given way to [rules](rules-for-people.md).

A generator that put a lost log, a bypass, people and switches within seconds of each other failed 4 times in 11,000 seeds, against about 1 in 100,000 for the plain one.
All four were one fault: under a running island, a person's choice made the groups fit another mode, and the zone left by that mode's order.

| Option | Result |
|---|---|
| Wait until someone sets the relay at its panel | Safe, but a node that has restarted does not know of the person |
| Leave people's relays out only under a switch that is Away | Wrong guess. With a tie open, their choices made a restoration look like an island that had returned by itself, and the tie was let close |
| **Leave them out always. Under a switch that is Away, stay in its mode if the rest fit that, or complete it but for one** | Chosen. If the switch closed by itself and that one is no person's, a single move still ends in a proven state. A first version called the mode complete at once, and permitted a switch a move too soon |

Two relays whose nodes have both forgotten their people can still look like another mode, in which an island has formed by itself. Nothing tells those apart.

The models now have both. Forgetting what a lost log's leader knew took one search from 11,358,171 states to 370,449, which made room to combine them.
Stopping every move while a person has a relay turned out not to be needed for the order: it holds without.

## Found on the way

| Seed | Cause | Fix |
|---|---|---|
| 9701310 | With W of 500 ms, one late pulse made the node wait out W. The leader's repeats counted as renewals, so the next pulse was late too, for ever, and a change of mode waited for it | A repeat puts off no renewal. 7 of 400 seeds of that scenario failed before, and none after |
| 14197296 | People left several relays on normal's groups, which was the goal, while the log had them at the far end of a change. The checker counted them as back before the zone had put them there | It waits for an epoch that names the group, as the promise says |
| 11087876 | The checker gave a person's relay back to its zone while a tie held a permit that their choice had made unsafe | It waits for that permit, as it did for the tie's position |

Seed 13286354 had two relays that people had handed back on the groups that the zone had given them. A new leader could not know that, and put both back
to the start at once, 13 µs out of order. Putting them back one by one fails where a bridge makes each wait for the other. So a released relay now stays where it is, if the moves before it are made.

## Holes in the search

Two planted bugs escaped 3,500 seeds at first. A `begin` that drops the operator's word was hidden by the nodes' memory, so a plot now restarts them too.
A relay that was put back out of order simply stayed a person's to the checker, so `Misplaced` now judges that write. It then found one more fault, once in
5,000 aimed seeds: a person's relay went back 0.3 ms before one that another mode had left astray. The stray now goes first.
