# The checker timed a move that a pickup forbade

Found by the search, in seed 110165228. An island was asked for and withdrawn, and a relay then took 572 ms to reach its default.

That relay was on a leased group, and its ordered backup was picked up on a leased group throughout. P5 kept the backup there, and P1 the relay behind it. The checker leaves such a move on a ladder out of P4.
But for a change of mode it took only the groups below the default to be on the ladder. It now counts the move from a leased group to the default too. The product is unchanged.

The test is `TestRelaysMoveInTimeForAnIslandAmidFaults`.
