# A fast trip that is fast, and is called one only then

With one 40T tap, the planner's fast trip kept normal's curves, since every group had to trail the fuse. A 20 ohm trunk fault took 3.5 s. With relays that
could not move, it was a mode of no moves. Both were called `fast-trip`, and no time was proven for either. The 140 ms of the README came from a utility with no line fuses.

## Beating a fuse

A fuse is passed as a relay at rest is: the chain has spans through it. Three things had to stay true.

- A relay used to trail the relays beyond a fuse only by trailing the fuse. One that beats it is now graded against them directly
  (`TestARelayThatBeatsAFuseStillTrailsTheRelayBeyondIt`). Either proof is accepted, since the direct bound is looser and could fault normal's own groups.
- A bridge recloses. Three quick shots can heat a thin tap more than the one that its fuse would have allowed, so damage is checked for such a group
  (`TestAGroupThatBeatsAFuseAndReclosesMustSpareTheWire`).
- Normal's defaults never beat a fuse, even with a relay at rest between. The checker, the trials and the audit can then excuse by group alone, with no idea of how far a change has got.

The table that the bug came with is still refused, and rightly. Its recloser trips in 0.05 s, and its breaker's normal stage in 0.336 s at 4,270 A. If the recloser moves first the margin
is 0.286 s, and if the breaker does it picks up below the recloser. With 0.03 s it is proven. `verify` now gives both ways round (`TestVerifyProvesATrueFastTripAndKeepsTheMarginsOnTheWay`).

The audit's first run among fuses faulted a link for 0.1 ms. The manual gave its arcing as 13 ms, and the product has 0.8 of a cycle. Both now say the latter.

## What counts as fast

| Rule | Result |
|---|---|
| The longest time is under normal's | A mode of 1.98 s beside 1.99 would pass. Not built |
| And at most 1 s | My first guess. With its recloser unable to move, the fused example passed at 0.870 s beside 0.883 |
| And at most 0.5 s, or at most 1 s and three quarters of normal's | Kept. Three levels take 0.65 s, and still count where normal is slow |

Both times come from the same chain. Its bounds are closer than the ladders' study has, which alone would have made a copy of normal look faster.
A stored plan has no times, so it is judged by each element's time at its pickup, which no fault that it sees can exceed.

A mode that is not fast could simply have become normal without reclosing. That would slow the part of a feeder that can move, so `no-reclose` keeps faster groups if they
save a fifth of the mean. It never beats a line fuse: that exception is the fast trip's alone.

## The fused utility

| Tried | Normal's plan |
|---|---|
| The mixed utility, with 65K laterals and 40K spurs | None. Links in series cannot be told apart at 2 to 5 kA, and 281 checks failed on 12 feeders |
| No spurs, 40K and 25K | A 40K link does not trail a 25K service link |
| Links of twice the service's, 10 ohms | None on 35 of 92 urban substations: three relays cannot trail a 50K link within 2 s |
| The same at 5 ohms | All of 124 substations. Kept, before any fast trip on it was measured |

An imported tree of over 60 devices was cut into zones, which have no modes. The 8500-node feeder with its own fuses has 90. A fuse now counts as a sixteenth of a relay there.
That feeder still has no normal plan, since its 10T links melt on load.

## The mean

A fused lateral on the head's section waits 0.34 s, unless the fuse is quicker. Bounding the mean on every feeder with a fuse left the small example's head tripping alone, though its only fuse
lies beyond the recloser. So the bound applies only where a fuse's faults wait. I first asked that they add 10 ms. In `sim`, on 24 feeders:

| Laterals on a feeder | Mean with 10 ms | With 1 ms, kept | Customers lost, before and after |
|---|---|---|---|
| 7 | 162 ms | 89 ms | 52% and 81% |
| 3 | 179 ms | 134 ms | 62% and 76% |
| 1 | Not run | 173 ms | 79% after |

With one lateral the mean is the trunk's, as on a feeder with no fuse, and is not bounded.

## Two levels on a trunk with a machine

Seeds 7301 to 7303 passed, and so did 7401 and 7403. On 7402 one fault took 0.71 s. F99 is rural, with 4.7 MVA of wind at its tail, and its trunk outwaits that for 2.3 to 2.9 s.
Its two-level groups were safe, but had no order: each pickup must rise from the head down, and each time fall from the tail up, before the first recloser can rest.
That needs two bridges on that recloser too. Two more things stood in the way. The head's late bridge trailed the recloser's early one, and the early ones were
fitted to the deadlines of lines that they do not yet cover. It now takes 0.34 s in seven waves, where it took 0.65 s in five. The same feeder of the mixed utility goes from 0.96 s in five to 0.34 s in nine.
Of 258 further fused feeders, most of them rural and half with a machine, none is over 0.34 s and two take seven waves (`TestATrunkThatOutwaitsAMachineStillGetsTwoLevels`).

## Three waves

The search now goes on until it has three waves, and gives up no sensitivity for them. On the mixed utility's seeds 2901 to 2903, with 108 fast trips, before the proof took in mid-fault steps:

| Search | In three waves | Customers lost, by seed | Mean, ms |
|---|---|---|---|
| Stops at six | 105 | 24.9, 24.4, 23.9% | 141.6, 135.8, 135.8 |
| Seeks three, kept | 108 | 27.2, 24.4, 24.1% | 139.6, 135.8, 135.4 |
| Seeks three, for at most a quarter more line cut off | 106 | 24.9, 24.4, 24.1% | 141.6, 135.8, 135.4 |

The price falls on two feeders of seed 2901, where the first recloser stands in for two thirds of the laterals. The bounded search spares them, but leaves 2% of feeders at six waves, and
those set the p99 of a change. It is kept as `fast-trip-waves-bounded.patch`, which applies to 9fceec1.

The fused utility's figures in `docs/gain.md` are from seeds 7501 to 7503, which were first run after the last change to the planner.
