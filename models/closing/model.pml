/* A tie behind a converter that may hold each closing for up to HOLD ticks. */

#include "../common.pml"

#define HOLD 3

/* Rules. */
#define HELD_CLOSING_IS_SILENT 1
#define START_ASSUMES_CLOSING 2

/* Situations. */
#define CLOSES_AFTER_REVOKING 1

/* The tie closes after its leader has ruled that out. */
byte Unforeseen;

bit closed;
/* The converter: ticks for which it may still pass a closing on. */
byte holds;
/* The leader's newest grant, the one that the node has, and whether the leader allows for a closed tie. */
bit granted, permit, current, allows;
/* The node's wait. */
byte waits;

active proctype world() {
	do
	:: atomic {
		if
		:: DOWN(holds); DOWN(waits)
		:: granted = !granted; current = 0; allows = allows || granted
		:: permit = granted; current = 1
		:: permit && !closed && waits == 0 -> holds = HOLD; waits = (HOLD + 1) * RULE(HELD_CLOSING_IS_SILENT)
		:: holds > 0 -> closed = 1; reach(CLOSES_AFTER_REVOKING, !permit);
			if
			:: holds = 0; waits = 0 /* it is accepted, and shows */
			:: skip /* the converter may repeat it */
			fi
		:: closed = 0
		:: current && (closed || waits == 0) -> allows = granted || closed
		:: printf("the node restarts, with no memory\n");
			permit = 0; current = 0; waits = (HOLD + 1) * RULE(START_ASSUMES_CLOSING)
		fi;
		require(allows || !closed, Unforeseen)
	}
	od
}
