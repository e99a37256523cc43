# Quiet relays

## Problem

A utility that drives its reclosers from central servers paid for 644 MB a month for each one in fast trip, against a plan of 25 MB. Every grant ended in a reading, a leader asks each second in a mode,
and a node reads every 4 s anyway. A dead modem was dialled 3,600 times an hour.

25 MB is 9.6 bytes a second. A poll with TLS, TCP and IP is at least 276 bytes: 114 out, 110 back and 52 to acknowledge that. Silence must be shown in 60 s, so there is room for one poll in 50 s and little else.

## Options

| Option | Result |
|---|---|
| Treat the relay as metered: the leader asks once a minute, and every grant still ends in a reading | Not built. It needs no new rule, but a metered relay is left alone only in a zone at rest that has no new epochs. With 2% of modems out, one feeder in ten is never at rest. A dead node would take a minute to notice too, which a standby cannot wait for |
| The node answers any grant that moves nothing from its last reading | Not built. Roll calls, permits and the end of an order all take an answer for a reading |
| The driver answers from a cache | Not built. It cannot tell which reads must be fresh, and the node would date them wrongly |
| **The leader marks a grant as routine** | Chosen. A grant is routine only once each one that wanted a reading has been answered, so every test of "answered since grant n" keeps its meaning |

The age takes the path that a metered relay's does, from the end of its stay to the view, the API and the record. None of those changed.
`fresh_within_s` uses it too. Such a relay is treated as unvouched in every wait, and only its stay ends that much earlier.

The record vouches for the time between two polls only if no event of the group or of local control came, and none can have been lost. Each poll also asks for the events that wait, so none that is older comes after it.
Counting every event would have left a gap at each fault, which is when the record is wanted. A relay whose group changes with no event is named in the log, and the record stops vouching for it.

## Figures

These are single runs of `examples/central/play.sh 150 -idle 150s`, on four shared cores: 833 reclosers, with real TCP and TLS 1.3 through links that delay, lose 1% and sleep. The count takes 162 s, so it is coarse by a poll.

| Change, in this order | A recloser's month, MB | A dead modem's SYNs an hour |
|---|---|---|
| Routine grants, no keep-alives, and polls that slow down from 4 s after each change | 31.2 | 3,600 |
| An idle relay goes straight to its 50 s, and a repeated grant wants no newer reading | 22.7 | 3,254 |
| The last rule below, a pause of twice a failed dial, and standbys, which came meanwhile | 22.6 | 2,390 |

In that last run, 99% of the reachable feeders were shown in fast trip in 9.7 s and all in 10.8 s, and 79 modems that returned together were right in 10.7 s. Silence was shown in 38 to 52 s over the three runs.

Go turns TCP keep-alives on by default, which would have been 18 MB by itself. That is a sum, and was not run.

I expected a sleeping modem to double the bill, since TCP sends a request again after about 300 ms and the modem takes up to 1.3 s. But the kernel learns the long round trip. Over 150 links the first five polls after
a busy spell took 374, 370, 355, 338 and 320 bytes. The price is a slower recovery from a loss: of 600 moves that followed, the median took 1.35 s, 99% took 2.27 s and the worst 3.0 s. Nothing was tuned.

## A dead modem

The figures above are of a dead modem's first three minutes. Over a month it sends only SYNs, of 60 bytes, so 25 MB allows 578 in an hour. We guessed that takeovers by the standby were the cause, since each starts the back-off afresh.
They explain the first minutes, but only about 100 SYNs an hour later on. The rest was the driver's own: Linux sends a SYN in each second of a dial, and a dial lasted 5 s.

| In virtual time, with a reading every 50 s | SYNs an hour |
|---|---|
| Every dial has the whole timeout | 1,087 |
| A redial lasts 1.92 s, which covers a modem's waking and a lost packet | 440 |
| **And its pause is 22 to 30 s, and not 15 to 30** | 352 |

On real TCP, eight dead modems of the central example cost 29.8 MB a month over their first half hour, before that last change. With it they cost **21.8 MB over their first hour**, and a live one 16.6.
That was one run of 72 feeders, and the longer count is part of the gain. The example's usual count covers only a modem's second and third minutes, in which takeovers are the most frequent, and gives 45 to 51 MB.

A link that needs longer is still found: one dial in 5 minutes has the whole timeout, and later ones last twice as long as that took.

| Not chosen | Why not |
|---|---|
| No takeover for a relay that is out of reach | A node cannot tell a dead modem from its own server's broken path, and a centre's link to the carrier is one cable |
| The longest patience as soon as both nodes have failed | A modem that was dark for 30 s would be left for 10 minutes with a standby whose path is broken. It would save 7 kB, once |
| Dials a minute apart | Modems that return would not be right in 60 s |
| `TCP_SYNCNT` | It ends the dial too, after 3 s when it was tried, so it is no better than a deadline |

## What went wrong

| Seen in | Cause | Rule |
|---|---|---|
| 5 of 1,300 seeds; three were shrunk | A stamp was put right with no event, and the relay stayed in doubt until its poll | A relay with the wrong stamp is read every 4 s |
| Seed 288 | Each repeat of a release had the whole feeder read again, and the release waited for that, for ever | An occasion leaves out a relay whose reading is new, or on its way |
| A test, written for the dead modem | A failing dial outlasts the leader's patience, and each repeat wanted a reading of its own | A repeat is not routine, but wants no newer reading |
| The example's dead modems, still | After 8 s with no word a node sends a brief report in full, without the flags that only a full one has. The leader took that for a relay that is not quiet, and had it read for ever. Metered links had the same bug | The flags count only in a report that was meant to be full |

## No quiet relay beside a lease

Four of 10,000 seeds had a quiet relay on a feeder that leased others. A person took it while its events were lost, or it was loaded with another plan's stamp, which has no event.
Either must end the feeder's leases within 10 s, and the zone learnt of it only at the next poll. A relay with `fresh_within_s` had the same hole, which no seed plays.

| Option | Result |
|---|---|
| Date the invariants from the poll | Not built. It weakens a promise |
| Poll such a relay as any other | Not built. The profile would say 20 MB a month, and the bill 644 |
| The leader leases nothing once a report says that a reading ages | Not built. It needs a new reason for a relay to stay on its default, in the checker and the console, and a new leader does not know until that node has answered |
| **`deploy` refuses the profile on a feeder that leases** | Chosen. It widens the refusal that a leased relay already had, and the protocol gains no rule. Such a feeder gives up about 0.1% in clearing time |

The test bed draws only what can be deployed, so the two shrunk seeds now pass because their leasing feeders have no quiet relay. The refusal has its own test, `TestNoRelayOfAFeederThatLeasesMayHaveOldReadings`.

## Against opendnp3

opendnp3 3.1.2 was the outstation, with its own TLS and certificates on both sides, behind the same kind of link. It served the 150 links above. One more was changed by hand:

| At the outstation | The driver |
|---|---|
| Two events of a current, in floating point with a time | Confirmed them, and had nothing read |
| A pickup and its dropout in one message | Had it read, and missed nothing |
| Local control, another group and back, in one message, with relative times | Had it read, and said that something was missed |
| 30 events into a buffer of 10 | The same, for the overflow |
| Another group with its event suppressed | Found it at the next poll, warned, and vouched for no later gap |

## What an idle relay costs its server

One process had 416 relays' nodes. Each took 5 goroutines, 5 descriptors, 55 kB of heap and 35 kB of stack, and 175 kB of resident memory in all. No one part of the heap was over a tenth, but for the connection with its TLS, at 30%.

| Part | Before | Now |
|---|---|---|
| Each node looked for its fence's file every second | 14% of the process's time, besides waking its goroutine | One node looks at the folder for all. They look for themselves when it changes, and once a minute |
| Each connection parsed the files for TLS, and kept the result | 5 kB with one authority, and more with each other | The files are read each time, and parsed when they change |
| Answering the leader's questions | 47% | Not changed here |

## Not done

No TLS session is resumed, and a handshake with its first requests takes 5.4 kB. So a link that drops its connection a dozen times a day adds 2 MB a month.
The simulator has no front end with `fresh_within_s`, which only the system tests play.
