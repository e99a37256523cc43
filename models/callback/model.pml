/* callBack in protocol/zone/standing.go. A feeder has two timed orders, for different fast trips, and follows the first.
 * They run out together. The way back to normal may stall, an island may take the feeder over, and a crew may hold it. */

#include "../common.pml"

/* Rules. */
#define EVERY_END_IS_LOOKED_AT 1
#define ISLAND_KEEPS_ITS_ENDS 2
#define EARLIER_END_STAYS 3

/* A hold comes before the feeder has been back in normal, and it gets there. An order returns after it has. */
byte Undone, Revived;

#define NORMAL 0
#define FAST 1
#define ISLAND 2

byte relays = FAST;
bit stands = 1, winnerLast, endedInIsland, held, beenBack;

#define FROM_FAST (relays == FAST && (winnerLast || RULE(EVERY_END_IS_LOOKED_AT)))
#define FROM_ISLAND (relays == ISLAND && RULE(ISLAND_KEEPS_ITS_ENDS) && (endedInIsland || !RULE(EARLIER_END_STAYS)))

active proctype world() {
end:
	do
	:: atomic {
		if
		:: stands && !held -> stands = 0; endedInIsland = (relays == ISLAND); choose(winnerLast, 0, 1)
		:: stands || relays == NORMAL -> relays = ISLAND
		:: stands -> relays = FAST
		:: !stands -> require(!held || beenBack, Undone); relays = NORMAL; beenBack = 1; endedInIsland = 0
		:: !held -> held = 1; when(FROM_FAST || FROM_ISLAND, stands = 1)
		:: held = 0
		fi;
		require(!(stands && beenBack), Revived)
	}
	od
}
