# Changing mode

## The problem

In a storm an epoch moved 1.4 relays. Whole feeders move when the source or the purpose changes, and a lease is wrong for that.
The protocol was written first and modelled straight after, not before as intended. The model found no fault in it; its one counterexample was the model's own, a switch that could refuse a revocation and still answer it.

## One order for both ways

| Option | For | Against |
|---|---|---|
| An order for each ordered pair of modes | The fewest moves from fast trip to an island | n² proofs, more bridges than six groups hold, and a reversal needs the way back proven too |
| **One order from normal to each mode, run backwards to leave** | The states are the same both ways, so one proof covers entering, leaving and any reversal | An island that forms in fast trip goes by way of normal: 45 ms in the story, against an estimated 15 |

For the same reason only normal has a ladder. Six groups leave no room for a rung under another default.

## What a certificate names

The design has the opening epoch name every default that a relay may have on the way. That changes what agents sign, and so the retained record, its checker and the audit.
Here an epoch names each relay's *next* group, and a relay on a bridge gets another epoch. That is certified while other relays move: in the story it is ready at 40 ms and needed at 51. It would
cost one epoch, about 5 ms, only if a relay's two moves came with no other between.

## One node and three positions

A restoration has two switches, and an island a breaker and a battery. With a node for each, "open" would have to be proven across two nodes. One node with the positions Home, Open and Away has the
interlock inside, serves both, and is a site to the rest of the system, so keys, deployment and the API already had a place for it.

A zone serves one switch at a time and refuses others, so nothing waits and nothing can deadlock. The ascending order only keeps two switches from refusing each other.

## Break before make

The cut-off feeder's relays move while they are dead, in any order. That makes a planned island and its return a short outage: 34 ms in the story, and then the black start. [An island whose groups suit the grid too](islands.md) has none.

## A lost log

Asking the operator for the mode and believing it is unsafe if they are wrong. Their answer is now only the first guess and the goal. The leader reads the relays, takes any mode in whose order that state is proven, and goes from there.

Modes share groups, so a state may fit several, and the lost log may have had a relay out that only one of them spares. Plain sweeps found two such runs, and 22,500 aimed seeds four.

| Option | Result |
|---|---|
| An ordered mode first | A tie that was open got its permit to close home, on groups that were unproven without the bypassed relay |
| An open switch's mode first | The feeder is dead while it goes back. But resuming that mode moved more relays into it, for a request that had been withdrawn |
| **That, and a mode that nobody wants is only left, and a relay that is declared out again stays so until the mode is found** | No failure in the aimed search |
| Go back by the orders of every mode that fits | Safe whichever relay is bypassed, but relays would move while the log has no mode. Not built |

All of these guess at a bypass. [A new log is now told of it](lost-bypass.md).

## Fifty partitions, with and without the order

These were played in `sim`, with both seeds set to each of 611 to 615. No margin was short.

| Scenario | Faults | Least margin |
|---|---|---|
| `partial-switch-partition` for 200 s, without its last round: 50 partitions of 12 relays | 18,736 | 0.305 s |
| `partial-switch-pause` | 5,180 | 0.305 s |
| `mid-switch-faults` | 5,274 | 0.304 s |

Under `unordered`, `check --zone` over the 8 s of each partition gave a `table_undercuts` of 200 ms or more in all 50, and 1.09 s at worst.
In 49 the primary was one of those cut off. That figure is an estimate.
