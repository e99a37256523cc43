# Slow relays with leases kept a feeder reclosing

## The problem

An order for fast trip promises that reclosing stops in 5 s. If leased relays turned slow just before it, that took 10 s. The checker allowed for it.
A trace of three relays with answers in 1 s showed where the time went: two readings, a selection of the default that met the relay's own fallback, two more readings to confirm that, and one for a repeated grant.
Only then did the change open. Its side steps waited 2.5 s more, and each needed a reading.

## What each rule gains

The figures are seconds until the head, the middle and the tail of a chain stop reclosing, with answers in 1 s. Each is the worst of eleven times at which the relays turn slow, from 1.5 s before the order. Each row adds to those above.

| Rule | Independent leases | Ordered leases |
|---|---|---|
| Before | 9.4, 9.4, 7.0 | 10.0, 9.7, 8.2 |
| The 2.5 s before side steps count from the order, and not from the opening | 7.0, 7.0, 7.0 | 8.0, 7.3, 8.2 |
| No early reading that would outlast the wait for a write | 5.1, 5.1, 5.1 | 8.0, 7.3, 8.2 |
| A lease that is about to run out is left to do so; a reading that was begun after a grant answers it; and a lease that has outlasted the 2.5 s is pinned | 4.7, 4.7, 4.7 | 4.4, 4.7, 6.3 |

The pin is the one that [a stuck backup](bug-reclosing-beside-an-endless-lease.md) needed, so it is logged, and the change opens halted. Alone it took the ordered head from 6.3 s to 4.0, and does nothing for independent leases.
The search then found a slow node that was still reading for a lease when the order came, and took it. A leader sends nothing to a node that is at work, but now calls that lease off.

## Wrong guesses

- Leaving the lease to its timer first made things worse, at 7.1 s. The node went on pulsing while it waited, and then read once more for the same grant.
- A node that rested told its leader that it was at work whenever any grant waited. A move that waited out a write bound of 5 s could then not be replaced, and a fast trip came late (seed 741009438).
- Pinning beside a silent relay's lease only cost an epoch, and would have stopped the log's countdown.

## Two readings that gained nothing

A finer sweep, of answers from 0.3 to 1 s and of the time at which they turn slow, both in steps of 50 ms, showed that independent leases broke the promise too, with answers in 850 ms.
The table has the longest time of 465 runs, and how many of their 1,395 relays took over 5 s.

| Rules | Independent leases | Ordered leases |
|---|---|---|
| Before | 5.95 s, 51 | 6.69 s, 223 |
| Only: a report does not start a reading that would outlast the wait for a selection which the relay has shown | 4.71 s, 0 | 6.69 s, 219 |
| Only: under an order for fire, a slow relay's reading serves for a move for an eighth of its own length after it came | 5.10 s, 6 | 6.46 s, 81 |
| **Both** | 3.71 s, 0 | 5.69 s, 41, all with answers of 0.8 s or more |
| Both, and the leader sends a step to a node that is at work on a mere question | The same | The same, so it was left out |

A step is granted a few milliseconds after the report that allows it, and the node then read the relay again, for a whole second. The second rule spends a little of [an earlier fix](reading-on-a-hint.md).
A person's choice was always written over if it fell between a reading and its selection, and its report was lost. That window is a round trip to the relay, and now up to an eighth more. It stays within what the manual states and the promises assume.
Quick relays, and moves for anything but fire, read again as before.

The same rule mended slow relays that are [released amid failures](releases-in-an-open-change.md). With the times of the visit and of the cut or the election drawn afresh, 38 of 200 runs of those two scenarios failed before, and none of 400 after.

## Turned round on the way back

A leader sends nothing to a node that is at work. So if fast trip was ordered again just after a slow relay had been granted its step back, the node finished its reading and made that step, most of a second after the order.
The leader now asks such a node for a report, and any later grant voids a move that has yet to be made. The models have that already, as a lost message.

With a second to switch and a W of 2 s, the order was given at 89 times on the way back. These are the longest times for which the head then reclosed.

| Answers in | 500 ms | 700 ms | 900 ms | 1 s |
|---|---|---|---|---|
| Before | 4.5 s | 5.04 s | 5.7 s | 6.0 s |
| After | 4.0 s | 4.3 s | 4.8 s | 4.98 s |

The worst case is now an order that comes just after the selection has left. A longer W lengthens it, since the next selection waits that out.
Those times are the model's. On [real processes](independent-test-of-slow-devices.md), where a select takes an answer of its own, they were 5.3 s at 500 ms and 7.3 s at 900 ms.

### Two answers that gained nothing

Call an answer's time *a*. A real write is a select, an operate and a reading. The node counted W from the end of all three, then read the relay, and then selected. With a second to switch, that makes 5*a* + W + 1 s.
The driver now says when the relay accepted the write, and W counts from then. That is the old argument, that a write left no later than its answer came, with the right answer.
Under an order for fire the node also reads during the wait, so that the reading comes as it ends. `models/second` has both rules. Each saves one answer, by its own test in virtual time.

These are from real processes, with 64 feeders of emulated DNP3 reclosers and a W of 2 s. Each feeder was turned round at another moment. Each figure is the longest of one run, on five shared cores.

| Answers in | 500 ms | 650 ms | 900 ms | 500 ms, polled |
|---|---|---|---|---|
| Before | 5.55 s | Not run | 7.53 s | Not run |
| After | 4.54 s | 5.55 s | 6.39 s | 4.99 s |

At 650 and 900 ms only one answer is saved. By the sums, the reading that confirms the step back ends there too early to serve, and too late for another to end with the wait. Putting it off would gain 0.6 to 0.7 s, and was not built.

### Why no protocol can keep the 5 s with a W of 2.5 s or more

1. Every way back to normal has a last write, which cannot be recalled once it has left. The order may come just then.
2. That write may land at any time within W, and no reading shows that it has. A person who came and went between two readings may have chosen the same group, with the write still on its way.
3. A second write that leaves sooner can so be overtaken by the first. The relay would go back to an older epoch's group, which breaks P3, and would reclose again. Unless the second was a side step, P1 could break too.
4. So the second write may not leave for W, and may itself take W. That is 5 s with a W of 2.5 s.

A relay may have a W of 30 s, and one of 5 s is already too long. Seed 790400438 showed that: answers in 225 ms, a W of 5 s, and an order 0.3 s after a relay had come back from a restoration.
Of 300 scenarios that turned slow relays round with a W of 2, 5 or 30 s, 13 failed, all with 5 s. A relay that shows its move within 50 ms does not wait, since [nobody comes and goes so soon](next-selection.md).

With a W of 2 s and a second to switch, the floor is 2*a* + 3 s, if the second select is sent as W ends and the first could be called off until its operate. That is 4.8 s at 900 ms, so there the protocol is 1.6 s above its floor.

| Not built | Why not |
|---|---|
| Call a write off between its select and its operate | It saves one answer, but needs a way to stop each driver in mid-command, and does nothing for a longer W |
| Let a side step follow at once, since it has the same curves | An overtaken one would restore reclosing after the zone had counted on its end. For a last recloser that group is its fast trip, which would be shown as reached |
| Assume that nobody comes and goes within a slow relay's reading | It removes the wait, but by assuming more of people |

So the promise now gives such a relay W + 4 s from its last move, and the checker holds it to that. The case was moved to the limits, and not fixed.
The first wording covered any W over a second, and any move. A second reader cut it to what the argument proves: a W of 2.5 s or more, and a move that was made or under way when the order came. A W of 2 s [was fixed later](bug-a-turned-recloser-is-late.md).

## What is left

A primary that must outlast its backup's lease has a timer of about 4 s. With answers of 0.8 s or more, it cannot both be seen on its default and take its step in time. That is a known issue, and only the schemes `leases` and `trust` have such pairs.

Granting the side step straight from the lease was tried, and left out (`reclosing-straight-from-a-lease.patch`, on the commit before the two rules). It failed as many runs, and the worst rose to 6.2 s.
The last relay of a chain has no side step, so it gained nothing. Its first move would have to go straight too, once no other lease is left, and that was not built.
Even so, a selection must keep clear of the relay's own fallback, which could land after it. That window is two write bounds and more, and a grant that meets it costs a reading. So this would narrow the case and not close it.

### A second attempt

Those figures are for a write that takes one answer. With a select, an operate and a reading, the chain misses the 5 s from answers of 450 ms, and takes up to 8 s. Independent leases keep it.
The table has the longest time of 240 runs of the ordered chain, and how many of their 720 relays took over 5 s. Answers took 0.3 to 1 s.

| Rule | One answer to a write | The same, with reports lost | Three answers to a write |
|---|---|---|---|
| As it is | 5.74 s, 22 | 5.89 s, 41 | 8.01 s, 123 |
| A lease is left to its timer whenever a selection could not be confirmed before that | 5.30 s, 11 | 5.89 s, 41 | 8.01 s, 118 |
| No relay is pulsed under an order for fire | 6.25 s, 17 | 6.25 s, 38 | 8.25 s, 106 |
| Both | 6.25 s, 5 | 6.25 s, 39 | 8.25 s, 85 |

Neither was kept. The first takes independent leases whose reports are lost from 3.7 s to 4.4 s, and the second would also let a pinned primary fall back. The second at first seemed to do nothing, since a brief grant does not say that a mode for fire is ordered.

Unlike the turn on the way back, this is not forced. The tail's timer ends 4.15 s after its last pulse, and a reading follows, so the way by the timer cannot beat 4.15 s and an answer.
But the middle is off its lease by 2.7 s, and is seen to be an answer later. A selection straight from the tail's lease could then land by 2.7 s and two answers, plus the switching, which is in time for relays that switch quickly.
That changes a curve beside a timer that may run out first, so it needs a new rule of safety, and a model. The default scheme has no such pairs.

### A third look

A trace of the chain with answers in 1 s has the middle seen on its default 3.65 s after the order, at the latest. The tail falls back at 4.28 s, is read, and takes its step at 5.30 s.
A real selection lands one and a half answers after it is given. So one that went straight from the lease at 3.65 s would land at 5.15 s, before any time to switch.
To be in time it would also have to be [armed early](bug-a-turned-recloser-is-late.md), and released by the leader's word, beside a timer that may run out first. That is not shown to be impossible, and was not built.

The checker now makes no allowance for slow relays, so a seed that lines this up fails. None of 700 that were aimed at slow answers did. With every relay turning slow 0.1 s before the order, 2 of 30 did before the last two rules.

The checker took any move beside a lease for unproven. It now lets a side step pass, and judges it against each leased neighbour as the default whose curves it has (`TestASideStepBesideALeaseCountsAsItsDefault`).

## A slow relay was read with no pause

Under heavy loss its leader hears neither the answer nor the word that it is coming, so it asks again, and each question takes a reading.
The node now rests the relay after two such readings, for as long as the leader would have. A repeat that the last reading could answer would have saved the reading too, but every rule that narrows what a relay may be on rests on a reading made after the grant.
The shrunk case failed under 37 of 40 seeds, and now under none of 30.

**Tests.** Those of `protocol/slow_leases_test.go`, `TestASlowRelayIsNotReadWithoutPauseWhileItsAnswersAreLost`, and the models `pinned` and `slow`.
