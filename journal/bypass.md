# Going on without a relay

A change that waited for a dead relay stayed open until the relay was mended, which on a day of fire risk may be too late.

## What is proven

| Option | For | Against |
|---|---|---|
| An order of its own for each relay | Spares the most | 40 orders for each mode, and a stalled change may stand in none of their states |
| Prove it when it is asked for | Only the states that are left | The agents would need the planner |
| **The same order, with the relay not tripping** | A stalled state is always one of its states. The plan gains one list, and 2% of its time | It spares no relay that needs another order |

First laterals are tried only on feeders with a fire risk, whose currents are bounded for that already. One relay is out at a time. Two zones of a restoration may each have one, so a supplier spares none
that lies on the way to the tie.

## At rest

A relay could at first be bypassed for maintenance if any mode spared it. A later order for fire was then refused if its mode did not, and every recloser went on reclosing until the relay was back.
In a mixed utility of 40 feeders, that was 3 of the 360 relays that some mode spares. So at rest, each mode for fire must spare the relay too, and those three stay in service.

## A fast trip that needs the bypassed relay

A relay may still be bypassed to finish a stalled island or restoration, though the fast trip needs it. A later order for fire was then refused, or stood and did nothing, and every recloser went on reclosing.
So bypassing a dead relay made the feeder less safe than leaving it dead, when the others would have taken their side steps. It is not rare: 14 of the search's 133 grids with modes have such a relay.
The search had never shown it, since it seldom broke that very relay before such a change.

| Option | Verdict |
|---|---|
| Refuse that bypass | It leaves a section dark for certain, or the feeder stuck in the tie's mode, which recloses too |
| Take side steps, and go back to normal to let the relay in | The feeder recloses meanwhile, even under a hold |
| **Take side steps, and let the relay in there** | Chosen |

Every relay is then on normal's curves, which any mode that spares the relay has proven without it. So its place is normal's default, and nothing is guessed. The leader lets it in only once it knows that no relay is further on.
After an election, a second relay that is silent therefore keeps it out. That one holds the fast trip up in any case.

Three other rules had to follow. A released relay goes by the side steps alone. A new log may find the relays on them. A tie that is closed by hand is served from normal, since its other mode starts from a fast trip that cannot be reached.

The checker had called any move unproven beside a bypassed relay that the mode does not spare. It now says so only of a move that changes a curve.

Tests: `TestReclosingStopsBesideABypassedRelayThatTheFastTripNeeds`, `TestAReleasedRelayKeepsNormalsCurvesBesideABypassedRelayThatTheFastTripNeeds` and `TestANewLogGoesOnWithAFastTripThatWaitsForABypassedRelay`.

## Coming back

Setting the relay as soon as it answers would undo a technician's tests. So it is set on the operator's word, and only with no change open. Taking it back in mid-change needs its place in the order, and the model
breaks when that is guessed.

The first model let a bypass come off once a new log had found the mode. The search broke that in 3,000 seeds: the relay fitted a half-made change, under an island that was already running.
The model lacked a switch beside a bypass, and now has one.

One planted bug, letting the relay in on an old report, escaped 2,500 seeds. A plot that loses the answer to its setting finds it at seed 277.
