# An election made an old hold new

**Found by** an independent test of switches' orders.

**How it showed.** While a switch's node was cut off, a hold was placed, the switch was withdrawn, and the leader changed. The hold then stopped the withdrawal, which was the later of the two.

**Cause.** Each leader counted a hold's age from its own first grant. At a hand-operated switch, no request was ever taken to be later than a hold.

**Fix.** Every agent notes when it sees each deed committed, and keeps that from term to term. One rule dates orders to both kinds of switch. An agent that has restarted counts from its start, which errs towards stopping the order.

**Cost.** None that was measured: one comparison in each of an agent's steps.

**Tests.** `TestAnElectionDatesNoUnheardHoldAfresh`, `TestAHoldThatCameAndWentUnheardStopsNoLaterRequestByHand`.
