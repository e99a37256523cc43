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

## What is left

A primary that must outlast its backup's lease has a timer of about 4 s. With answers of half a second or more, it cannot both be seen on its default and take its step in time. That is a known issue, and only the schemes `leases` and `trust` have such pairs.
It could be granted its step straight from its lease, which its node would take. That was not built. It helps only if the node has yet to select the default, and for a first move only if no other lease is left, so it would narrow the case and not close it.
The checker now makes no allowance for slow relays, so a seed that lines this up fails. None of 700 that were aimed at slow answers did. With every relay turning slow 0.1 s before the order, 2 of 30 do.

The checker took any move beside a lease for unproven. It now lets a side step pass, and judges it against each leased neighbour as the default whose curves it has (`TestASideStepBesideALeaseCountsAsItsDefault`).

## A slow relay was read with no pause

Under heavy loss its leader hears neither the answer nor the word that it is coming, so it asks again, and each question takes a reading.
The node now rests the relay after two such readings, for as long as the leader would have. A repeat that the last reading could answer would have saved the reading too, but every rule that narrows what a relay may be on rests on a reading made after the grant.
The shrunk case failed under 37 of 40 seeds, and now under none of 30.

**Tests.** Those of `protocol/slow_leases_test.go`, `TestASlowRelayIsNotReadWithoutPauseWhileItsAnswersAreLost`, and the models `pinned` and `slow`.
