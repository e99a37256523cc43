# One scalar sparse matrix, and faults by compensation

The planner and the simulator solve millions of faults, and the same solver must take imported feeders:
single-phase laterals, centre-tapped transformers, loops, 8,500 nodes.

## Options

| Option | Verdict |
|---|---|
| Sequence networks | Cannot carry unbalanced laterals. Not built |
| A backward and forward sweep of the tree | Needs special cases for loops, parallel sources and each transformer connection. Not built |
| Factoring again for each fault | A new factoring and load flow of a substation measures 120 µs, and the cut line would change the pattern |
| **Factoring once, and a correction of rank three** | 55 µs a fault with 44 inverters settled; 7 µs for the planner's linear pieces |

With transformers built from coils, the matrix is complex symmetric even across a phase shift. So one
L D Lᵀ with no pivoting does, in under 200 lines; gonum has no complex or sparse factoring. Ties are in
the pattern from the start, so a transfer changes values only. A current drawn along a line acts like
two shares of it at the ends, so no node is added for the fault.

A sweep needs only each bus's own block of the inverse. Takahashi's recurrence gives all of them for
the price of one factoring: 12 ms for the 8500-node feeder, ordering included, against 2.2 s bus by bus.

## Inverters

An inverter that keeps in phase with its present voltage has no steady state behind a bolted fault,
where it makes that voltage itself. It therefore keeps its angle from before the fault, and only its
size is iterated. At low output that iteration has a slope of −1, so Aitken's rule sets the step.

## Wrong guesses

- Reactive support first began below 0.9 pu of positive-sequence voltage. A remote ground fault leaves
  most of a feeder above that, and ground faults on `mv_oberrhein` came out up to 10.6% under pandapower.
  With support at its limit in any fault the same comparison gives 3.5%, and the code is shorter.
- A closed switch was 0.1 mΩ everywhere. That cost 4.3% on a public 208 V network whose cables are
  0.02 mΩ. It now scales with the square of the voltage.
- With a machine, branch currents in unbalanced faults differed from OpenDSS by up to 125% while bus
  totals agreed. With the machine's resistance removed on both sides they agree within 0.07%: OpenDSS
  leaves that resistance out of the negative sequence. We keep it.
- A bolted ground fault on the source's bus differed from power-grid-model by 3%. By hand, a source with
  Z0/Z1 = 2 gives 0.75 of its three-phase current to ground. Version 1.9.68 gives 0.5 at exactly 0 Ω and
  0.75 at 1 µΩ, so the test uses 1 µΩ.

## Speed

The worst of three runs on commit 431f67e, on one core of a busy shared machine. The table is `go test -bench . ./internal/physics/fault`,
for a substation of 160 relays and 44 sites.

| | Time |
|---|---|
| A new load level, and the load flow | 123 µs |
| One fault, with the inverters settled | 78 µs |
| Reading all 160 relays | 40 µs |

A sweep of all 4,876 buses of the IEEE 8500-node feeder takes 0.045 s (`go test -bench . ./internal/physics/survey`).
Inverters with reactive support add nothing to that. Those that follow their output need an iteration at each bus, which is far slower.
