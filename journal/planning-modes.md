# Planning modes, and proving a change

A feeder of 40 relays has 2^40 mixtures of old and new groups, and a change may stall in any that its order allows.

## Hazards, not states

Whether a mixture is unsafe depends only on the relays along one way out from the source: a tripping relay, those after it that do
not trip, and the next that does. So the proof lists those short patterns, a few hundred for a feeder, and asks of each whether the order
can reach it. That is exact, and a test compares it with a walk over every state. Walking the states in the product was never built:
one wave of 20 laterals alone has a million.

The search finds one safe sequence, and then keeps for each hazard one wait that the sequence has. A fixed recipe (slow down from
the head, speed up from the tail) was the other option. It cannot order a utility's own groups, nor thinning where the head's normal
group does not see the far trunk.

Three kinds of bridge are tried. With only a sensitive one and a slow one, about one fast trip in 36 found no order, and kept a
recloser: the head's normal stage did not trail the recloser's bridge. A bridge that is nowhere slower than normal's closed that.

One feeder of 360 (F118 of seed 504) still had none. Its normal groups outwait a machine's infeed for 2.3 to 2.9 s, so no relay can cover
the next one's lines before that one is faster, and none can be faster before its backup picks up higher. Bridges on only some of the trunk, in every
subset, found no order. Nor did a late bridge on the head with early ones beyond: the head's normal group trailed its recloser's bridge by 0.292 s.
Two bridges on the head, an early one and then a late one, order it in six waves. Trying every kind for the fewest waves, and not only until
there are six or fewer, shortened one change of some 380, and was not kept.

## Fast trip

The head's ground pickup is the highest lateral's, plus the residual that the rest of the feeder can add. A single-phase lateral must pick up above its own cold load,
about 60 A, so the head stood near 100 A where a far 40 ohm fault is proven to give 75 to 95. Feeders of 36 that see 40 ohms, on the worst seed, 405:

| Design | At 40 ohms | Mean, ms | Customers lost |
|---|---|---|---|
| Every first lateral trips | 27 | 165 | 29% |
| Up to 4 of the most loaded hand over to their spurs | 33 | 169 | 30% |
| **Up to 8** | 35 | 173 | 31% |

That left a mean of up to 180 ms in `sim`, against a target of 175, and up to three feeders of a seed at 30 ohms. DESIGN.md has only the head
and the laterals trip, so every trunk fault waits 0.34 s and cuts off the whole feeder. But the laterals beyond the last recloser are few and have no spurs.
On the true grid, over 300 faults a feeder:

| Design | Mean on 501 and 504, ms | Customers lost | Below 40 ohms, on 404, 405 and 501 to 505 |
|---|---|---|---|
| The head and the first laterals | 168, 174 | 30%, 30% | Up to 3 a seed |
| **The last recloser at once, in place of its laterals** | 141, 150 | 25%, 26% | 7 of 252 |
| **And the close bounds below** | The same | The same | 5 |
| **And, for those alone, no cold load on the head's ground element** | The same | The same | None |

We had expected the recloser to cost customers. It saves them: a fault on the last third of the trunk cuts off about a fifth of the feeder, and not all of it.

The last row bought its result with a trip on cold load, which DESIGN.md does not let a mode give up, and the trial had to excuse it. Even so three feeders of 360 stayed at 30 ohms.
We had believed that no thinning could help the five, since the head's residual in a cold start was bounded above the fault's. Solving them on the true grid showed the bounds at fault:

| Feeder | Cold start: bound, true | 40 ohm fault on the head's own lines: bound, true |
|---|---|---|
| 625/F86 | 109, 89 A | 93, 110 A |
| 613/F62 | 106, 87 A | 97, 114 A |
| 614/F90 | 93, 79 A | 94, 113 A |
| 621/F80 | 137, 113 A | 80, 99 A |

Cold load was twice the peak flow, but loads in wye return more of one another's residual as they grow. And the fault lost the whole current of the worst lateral, as measured on the strongest source.
Both are now solved with each branch open in turn; the fault only where the coarse bound misses by under a quarter.

| Design, on 612 to 614 and 621 to 625 | Below 40 ohms, of 288 | Trips on cold load |
|---|---|---|
| Up to 8 laterals hand over, and cold load is given up | 3 | Those that name it |
| Any lateral that holds the head up hands over | 5 | None |
| **That, with both currents solved** | 1 | None |

The one is 621/F80, whose true cold start is larger than its true fault: no residual pickup tells them apart. On the 29 of seeds 631 to 660 that have a plan, seven of 1,044 stayed at 30 ohms. In the six that we solved, the true cold start is 13 to 36 A
under the true fault. That goes to the sites' blinding, the 2% guards, and the head's having to pick up above its recloser by the imbalance between them.

625/F109 kept both reclosers and took 1.02 s. Its first recloser outwaits a machine for 2.3 s, so the head can cover that one's lines only once it has sped up, and it can speed up only once the head picks up higher.
The head's two bridges had been tried only with an early bridge on the recloser. With a late one between them, it has two levels.

## Restoration

The limit is a 10 ohm ground fault at the far end of the restored trunk. Two feeders of grounded-wye load take so much of its zero
sequence that the tie sees about 280 A, and is proven to see about 200. A 25K link takes over a second at what is left after each relay's
allowance for imbalance, and four relays must trail it within 2 s. Transfers proven at 10 ohms, of 34, on 48 feeders of seed 1:

| Design | Proven |
|---|---|
| Each relay as fast as it can be, with pickups capped from the head down | 5 |
| Deadlines handed down from the head, each a step of the characteristic | 9 |
| The same, with delayed stages graded as a pickup is | 22 |
| Ideal relays, on the thinnings tried until then | 24 |

The factor of 1.2 on a stage is for the overreach of an instantaneous one. On stages of 0.3 s and more it compounds down the chain, so that no
stage below the head helps. Thinning the laterals beyond the tie as a last resort then took seeds 401 to 403 from 75, 70 and 69% to
86, 89 and 81%. It does nothing at 5 ohms, where what fails is a phase fault that is no larger than the cold load of both feeders.

Taking supporting batteries at the angle that the solver gives them, and not at any angle, took one utility from 71 to 85% at 10 ohms, and from 88 to
93% at 5. It was not kept: a real battery may go on charging through a remote fault, and the normal groups allow for that.

A second round, on seeds 401 to 405, looked for the rest:

| Design | Result |
|---|---|
| **Only the last recloser's laterals rest, before all do** | One more tie on seed 401 at 10 ohms, and on 403 at 5. It serves 23 of the 24 ties on three seeds that need the last resort, so fewer customers are lost |
| Curves fitted to the deadlines; two, four or six steps; deadlines 0.15 s earlier or 0.1 s later; currents 1% lower | None of 37 refused ties at 10 ohms, and 1 of 10 at 5. Not kept |
| Giving up transformer fuses while the tie is closed | 27 of 47 refused ties at 10 ohms, which takes seed 405 from 75 to 90%; none of 7 at 5. Not kept: a secondary fault would open a lateral for as long as the restoration lasts, and "proven" would mean less |

Many refusals read "takes 2.02 s", which looked like slack in the fitting. That guess was wrong, as the second row shows. So was our next, that the link
was the bound. The slack was in the weakest fault, and showed once we solved refused ties on the true grid: F46-to-F43 of seed 501 was proven to
give its tie 140 A, and gave 258.

- Sites' blinding was solved at no load, and taken from the current at peak. Load that takes half of a fault's residual takes half of that too.
  Each is now taken from its own current.
- The corner with no load ahead of the relay used the sag of all the load. It now uses that of the load behind, solved with the relay's line open.

The same tie is now proven to 177 A. In twelve small utilities the true grid never gave less than 1.02 times these bounds. They cost a second set of
gains for each fault, so only the trunks of restorations and fast trips get them; `fixed` is set from the same ones.

| Ties proven | 403 | 501 | 502 | 503 | 505 |
|---|---|---|---|---|---|
| At 10 ohms, before | | 76% | 73% | 77% | 68% |
| **With close bounds** | 88% | 92% | 87% | 89% | 83% |

At 5 ohms, the ten seeds went to between 93 and 98%, which still misses 95% on four. What fails is a 2 ohm phase fault, mostly on 40 km of rural trunk.
We tried these on the 33 ties that were left on eight of them. Most are not sound, and only show what each allowance costs:

| Trial edit | Ties gained |
|---|---|
| No phase element trails a service link | 11 |
| Sites blind a fifth less | 4 |
| Half of the sag from the load behind | 4 |
| Export between two relays adds nothing to the backup's current | 2 |
| No allowance for batteries turning a current; or neighbours' faults outwaited | 0 |

None reaches 95% on every seed, and the first gives up what the mode is meant to prove. `BenchmarkModes` gives the bound: the ties in which some trunk section's weakest
fault is below the least pickup of every relay that could cover it, with no margin between relays at all. On seed 403 those are all six that are refused.

A restoration can take seven waves. Trying each kind of bridge for the shortest order did not help. Going on to the last resort did.

## Machines

The target is a gain of 3% on rural feeders with a machine, and DESIGN.md's rough model gave 2 to 6%. The bounds held a machine's fault current in their
bases, so no group could count on its being off. We built that group, and reverted it: each feeder was studied again without its machine, the difference became
that machine's term, and an envelope "machines off" took the place of the sun's. The search of the true grid found nothing wrong with it.

Each row is 6,000 faults a feeder on the true grid, with the machine off all the time, which is the most that it can gain:

| Design | Gain of a seed's rural feeders with machines | Best feeder |
|---|---|---|
| A leased group for the machine being off (401 to 405, 501 to 505) | 0 to 0.7% | 2.9% |
| The same, with `--every-group` (401 to 405) | 0.2 to 0.7% | 3.1% |
| A whole new plan without the machine, as a mode would be at best (ten seeds) | -1.4 to 2.6% | 9.6% |
| Ideal relays without the machine (7 to 11) | 1.2 to 1.6% | |

These rows compare like with like, and none is a strict bound: the optimiser is not exact, and ideal relays gain nothing from what limits real ones. The strict bound is ideal relays without the machine against
the real plan with it. On seeds 611 to 615 that is 6.6 to 10.6%, nearly all of it the gap between real and ideal relays, which no change of group can close. `BenchmarkMachines` gives all three.

Of 34 such feeders, four gain over 3% from a plan of their own, and 21 gain between 0 and 1.6%. The other nine are slower, since the optimiser
takes the lowest pickups before the shortest times.

## Islands

A battery at its limit is not linear. Upper bounds take it as a source that is never limited. Lower bounds first took it at the most
impedance that its limit can add, which is a true bound but gave 240 A where the battery's limit is 500, and the island was refused. They are now
the least of eight solved corners, less 15%. That is sampling, and the manual says so; the trial on the true grid draws the states between.

A battery of 100 A under 5 MW was given a mode that "gave up" load above 41% of peak, and one in delta a mode in which it tripped on load: the loads in wye were its
only ground. A warning is no answer to either, so both are refused.

Capacitors resonate with the impedance that the limit adds. At 53% of the battery's rating a healthy phase stood at 2.6 pu and a bolted fault was missed
between the corners; at 13% a relay beat a service link. Islands with over 10% are refused until the battery's model limits its voltage too.

## Backups

At first no mode proved a backup's reach, and each said so. That warning was on every mode, so it told nobody which breaker to worry about. On seed 611, counting each mode as designed:

| Design | Fast trips with an unbacked relay | Islands | Restorations | Relays in those |
|---|---|---|---|---|
| Prove it, on the same groups | 2 of 43 | 0 of 9 | 90 of 90 | 713 |
| Design again for all the missed faults at once | | | 64 | 462 |
| The same, with a fourth step for them on the curve | | | 64 | 458 |
| **All at once, or else one backup after another** | | | 64 | 249 |
| Refuse any mode with an unbacked relay | | | 26 of 90 would be left | |

Restorations had their pickups as high as their own faults allowed, which threw away reach for nothing. What is left is a backup that must pick up above two feeders' load, or trail a 25K link.
Refusing was rejected: DESIGN.md asks of a mode that every line is covered and every margin kept, and a refused tie leaves its feeder dead for sure, against a breaker's failing on one of the weakest faults.

Bounding every relay's sight of every section beyond would have several times the faults to solve. Only those that the order relies on are solved, afterwards, for 2% of the planner's time. Designing again takes 3%.
Keeping each chain's solvers for that doubled the memory, so they are dropped and made anew. With `plan` collecting garbage half as often, five utilities took 316 s of processor time, against 308 before.

The trial first excused a backup wherever the pair's own zones had a relay bypassed. Twelve of 1,000 small grids then failed, on a relay of the other zone that was bypassed. It now looks along the fault's path.

## What DESIGN.md allows and is not built

**A ladder under a mode** is optional there, and its list of six groups has none. `BenchmarkRungs` gives the most that one could gain, by planning the mode afresh with sites off. On seed 611:

| Off | Fast trip | Restoration | Island |
|---|---|---|---|
| Solar, as at night | 0.6% | 4.5% | 8.8% |
| Every site | 0.6% | 9.1% | 7.5% |

We had expected under 1% throughout, as in `normal`. The figures include other choices of who trips, which a rung cannot make, and the island's are from six feeders. A night rung must buy 5% to be kept in `normal`.
Only the island's passes that, and there a lease would hang an island's settings on its radio. Each would also need a seventh group on the trunk, and leases inside the rule for changing mode.

**An order with the feeder dead** is what restorations and islands use, and the agents run those. For a utility's own mode `verify` prints the steps. The agents cannot run them, since such a mode has no switch
to lock out. A fast trip gets none: it gives up inrush, so the feeder could not be picked up in it.

**Zones that share a tree of relays** get no modes, so their pairs hold in every combination trivially. Holding the border relay to its normal default would be sound, but the zone above would then trail
a relay of a second or more, and its fast trip would not be fast. It needs a change that spans zones, which the protocol has only for ties.
