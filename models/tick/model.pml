/* protocol/pace/lane.go. A loop's load sets its tick, and the tick changes the load. Loads are in hundredths. */

#include "../common.pml"

#define HEAVY_LOAD 35
#define EASED_LOAD 20

/* Rules. */
#define LONGEST_TICK_LASTS 1
#define LONGEST_TICK_ENDS 2

/* Situations. */
#define KEPT_BELOW_HEAVY_LOAD 1

/* Swings: the longest tick returns though the demand has not changed since it ended. Stuck: it outlasts a light demand. */
byte Swings, Stuck;

/* demand is the load with the longest tick. A shorter one adds up to half of that. */
byte demand;
bit longest, left;

/* Scratch, zero between steps. */
byte load;

inline fit() {
	load = demand;
	when(!longest, choose(load, demand, demand + demand / 2));
	if
	:: load >= HEAVY_LOAD -> require(longest || !left, Swings); longest = 1
	:: load < HEAVY_LOAD && longest && RULE(LONGEST_TICK_LASTS) && (load >= EASED_LOAD || !RULE(LONGEST_TICK_ENDS)) ->
		reach(KEPT_BELOW_HEAVY_LOAD, true)
	:: else -> left = left || longest; longest = 0
	fi;
	require(!longest || demand >= EASED_LOAD, Stuck)
}

active proctype world() {
	do
	:: atomic {
		if
		:: true -> fit()
		:: true -> choose(demand, 0, 50); left = 0
		fi;
		load = 0
	}
	od
}
