# Finding the bugs that the search missed

**Problem.** With three rules of the protocol taken out, every test and 4,000 seeds passed, and four other planted bugs
escaped too. They fall into two kinds. Some need a failure within milliseconds of one step, such as a restart in the
300 ms for which a deposed leader does not know it. The others make a bound wrong by less than a lease's slack.

## Options

| Option | Result |
|---|---|
| More seeds | 4,000 found none of the three rules |
| Failures that wait for a record of the history | A permit without a stamp breaks P1 at seed 4, and an epoch before the first grant P3 at seed 22 |
| Lease order, judged on the devices' true timers | No allowance for drift shows at seed 5, an earliest deadline counted from arrival at 127, a permit over disordered leases at 920 |
| The leader's own bounds, judged against those timers | Needed once leases were heartbeats: see below |
| An assertion in the code for each rule | Kept in the code, but turned off in planted builds. It repeats the rule, and so shows nothing of the search |

Aims are keys of the scenario file, and not a hook of the search's, so that a failing seed is still one file that `sim` plays.

## Heartbeats hid more

A device falls back T after its last pulse, which is usually well before the deadline that was granted. After that change,
12 of 46 bugs escaped 2,500 seeds, among them some that had been found before. Judging the timers' order was no longer enough,
since a backup's timer seldom comes near its limit. Comparing what the leader believes with the truth found
most of them within 100 seeds: it is the invariant that the models rest on, and needs no silence afterwards to show.

The cost is three read-only accessors in the product, and records that only a search writes.

## Wrong guesses

| Guess | How it showed | Now |
|---|---|---|
| Lease order holds at every instant | A primary had accepted a slow pulse, and was rightly counted on before it landed | A breach must outlast W |
| A restarted tie is told its status at once | The bug that reports it open could do nothing | It runs without one for up to 500 ms, as a deployed one does |
| Any site shows a permit without a stamp | A node with an inverter promises nothing after a restart, so only a remote site can | Some seeds have remote sites |
| An aimed plot can withhold one follower's signature | It is sent in the same step as the record that would trigger the cut | Mute some followers and stall the others' disks beforehand |
| Removing one guard lets a lease begin in a change of mode | Five guards each prevent it, so the change did nothing. So too for answering a new leader with an old number | Each rule keeps its unit test, and the search gets a change that has an effect |

## What the wider search found

| Fault | Promise |
|---|---|
| A node's own slow selection, landing after a person's brief visit, was taken for theirs | P1 |
| So was the selection of its previous life, if the new one had read the device early | P1 |
| A zone that had lost every disk opened an ordered change under running leases | P1 |
| A site that restarted while its zone was away stayed held for 13 s after the zone returned | Convergence |
| Releasing a relay that a person had left on the very group that was wanted did nothing | Convergence |
| A pulse that came after the timer had run out, in a pickup that the device did not show, was counted on | `Early` |
| A slow probe of the default landed after the next lease had begun | P1 |
| A remote site that restarted was counted at its nameplate for a second | P4 |

It also found a limit. If a second fault strikes while a relay is still picked up from the first, the stagger can run out
in mid-timing, and the backup trips first. No node can prevent that, so it is now a stated assumption.

## False alarms

In the first 60,000 fresh seeds of the finished system, every failure was the test bed's. Most came from taking a relay to be the
zone's again too soon: after a person's lease runs out, its node goes on to the default of the mode that it was last in. The rest
timed a relay against an oracle that did not know of a switch still on its way back, or refused by its other zone.
