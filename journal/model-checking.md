# What the models showed

The protocol had a written safety argument and no check of it. The code was first read against that
argument, and then modelled as built. [models/README.md](../models/README.md) has the bounds and counts.

## Faults found

All five were found while reading the code and working out what the models had to contain. The first
three were then put into the models as rules, and spin gives a counterexample without each.

| Fault | How | Fix |
|---|---|---|
| Five agents lose a certified entry | X signs an entry for L and is wiped. Three agents answer X before the entry reaches them. One then signs, L certifies, and L is wiped and answers X with an empty log. X has heard "all the others" and lacks the entry. Spin's trace does the same with a vote | Meeting a new boot voids all earlier answers (`ONE_CUT`) |
| Five agents elect two leaders in a term | A vote waits for the voter's disk and is then sealed to the candidate's *new* boot. Both forget the term, the candidate repeats it and counts the old vote, and the voter backs a rival | A vote sent before the campaign began is dropped (`FRESH_VOTES`) |
| A restarted tie reports cap 0 while closed | The leader orders moves by the table for the normal position | The site inherits the level in force (`TRANSFER_KEEPS_CAP`) |
| A gateway's first report, if unsure, did not raise its latest deadline | Not modelled | The time remaining counts |
| With one of five dead, an agent that had died as a candidate could not recover | Its own term was above the leader's. Liveness, so not modelled; the looser rule is the one checked | The leader is compared with the counted answers only |

The searches found no further fault.

## Two simpler designs, both wrong

- **A stored "no promise outstanding" mark** would let a relay or a site start on its default at once.
  It holds on a current disk. On a rolled-back one, a primary starts on its default under a fast
  backup, and a site rises under a lease that relies on its cap. So nothing is stored, and each sits out.
- **Recovery from a bare recovered majority of five** loses a certified entry with one lost disk.
  The leader's answer and the campaign window are each needed: leaving out either alone loses it too.

## Wrong guesses

- The leader's signature was expected to be needed for the log. With three agents it is not.
- `FORGET_GROUP_AT_BOOT` looked redundant with two relays. It takes a relay that is both primary and backup.
- `SEALED_TO_BOOT` first had no counterexample, because the model dropped an overtaken grant at once.
  A real one stays in flight, and a restarted relay has forgotten the number that overtook it.
- The first counterexample for the tie could not happen: the model let a relay move down past a
  waiting wish. A model that allows more than the code is sound when it holds, but not when it fails,
  so the tie's configuration now has that restriction.

## Making the searches finish

| Tried | Result |
|---|---|
| Keeping each stamp's age and arrival, and every lost grant | 231,561 states for two relays with no late message, and over 5 million, unfinished, with one |
| The newest possible stamp, and loss in one configuration only | About 0.6 million with one late message |
| Five agents with every step, and one restart | Over 2 million, unfinished; over 1.4 million with the agents sorted |
| Five agents with only the worst-case steps | 24,497 for one restart and 2 million for two |
| Breadth-first search, for short counterexamples | It queues the states inside atomic steps: 4 GB in 30 s |
| Stack cycling (`-DSC`), for less memory | Crashed on three configurations of eight, and called a fourth complete after 225,968 of its more than 22 million states |
| Two leaders, a site, and restarts of everything | Over 22 million, unfinished; hence several configurations |

The searches that did not finish were trial edits, and were never committed.
