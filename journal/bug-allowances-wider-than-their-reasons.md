# Two allowances of the checker that were wider than their reasons

A review of the checker's history found both. Neither is known to have hidden a fault.

## A move that waited for a refused tie

P4 lets a feeder keep a hand-operated tie's mode while its operator may still close it. The checker dropped every move that met such a wait, so it could not see a delay that came afterwards.
It now times the move from the refusal, or from the end of the operator's leave. Only a move that ends while the leave still stands is not timed.

Test: `TestAMoveThatWaitsForARefusedTieIsTimedFromTheEndOfItsOperatorsLeave`, which the earlier checker fails.

## A release that needs no write

The checker took a released relay for the zone's once its node held an epoch that named its group. A notice gives such an epoch too, while the release still waits.
After a restart of that node, the zone could then have moved a person's relay with no violation.

The search now looks at the node, and records `taken_back` when it gives the choice up. The checker goes by that wherever the header has `beliefs`.

- The leader's belief would not do. It is a hop late, and a leader that forgets a choice is the very fault to look for.
- An event of the node's would cover real processes too, but only a test needs it. So other histories keep the wider rule.

Test: `TestAVisitIsNoChoiceOnceANewNodeFindsARelayThatWasTakenBack`.
