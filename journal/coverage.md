# What "Proven" covers

A grid with 18 km of line behind a step-down bank was proven, with those lines in no duty. The bounds chose their
lines by voltage, and nothing asked what they had passed over. The same held for any line before the first relay.

| Option | Against it |
|---|---|
| Mend the filter | The next filter would fail in the same silence |
| Have the bounds list what they skip | They cannot list what they never meet |
| A second pass that starts from the grid | Traces the wiring once more |

We took the third. The bounds record each type of fault that they solved, on each line on the way to it. The check
traces live wires by itself, and needs every possible type on every live line, or a reason from a short list. A test
removes one type from one line, and the check names it.

A missing backup and an unprotected line can be accepted, but only in the grid file and with a reason, which is then
printed. Refusing outright would have left no plan for a recloser behind a delta-wye bank, whose backup cannot see its faults.

## A neighbour's fault

At first no relay could pick up on a fault that was not ahead of it. That left 4 rural feeders in 120 without a plan
on one seed: a 3 MVA machine feeds a neighbour's ground fault, one healthy phase carries 335 A that looks forward, and
the head must see 350 A as backup.

Grading the relay against each neighbour's curves would make pairs across feeders, with cycles where both have
machines. Instead it may outwait `primary_s`, which every neighbour is already proven to meet. That needs no new pair.
Faults beyond the stated resistances have no such limit, so they still may not pick it up. The planner uses this only
when not picking up fails.

## Service transformers

Relays trail a link up to the largest fault on its secondary. Grading up to the primary's fault level would also cover
bushing faults, but would put ground pickups above the links of delta-wound units, which draw no residual from
behind. Those faults are named as left out.

## Inrush on ground elements

Counting the whole of one phase's inrush as residual rejected ordinary hand-made settings on a balanced feeder, at
974 A. Counting only the imbalance assumes that three cores saturate alike. We count half of the balanced part. That
is a judgement, and no measurement stands behind it.
