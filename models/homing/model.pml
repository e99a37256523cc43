/* protocol/agent/homing.go and canvass.go. An agent of higher rank has kept up. A change may begin or end at any time, the links
 * between the agents may turn slow or quick, and the leader may lose its way to the field. */

#include "../common.pml"

/* Rules. */
#define HOME_ONCE_CALM 1
#define HOME_WHILE_STILL_CALM 2
#define HOME_ONLY_IF_QUICK 3
#define THE_FIELD_OUTWEIGHS_THE_TRIP 4

/* Situations. */
#define HOME_AFTER_A_SLOW_SPELL 1
#define SLOWS_ONCE_NAMED 2

/* Costly: only for an even load, an heir is named in mid-change or on slow links. Stuck: a leader that misses the field stays. */
byte Costly, Stuck;

#define OVER 0
#define COUNTING 1
#define NAMING 2
#define GONE 3

/* home is set while the canvass is for going home. */
byte stage;
bit changing, slow, cutOff, home, putOff;

#define CAN_SPARE (!changing && (!slow || !RULE(HOME_ONLY_IF_QUICK)))

inline name() { require(!home || (!changing && !slow), Costly); stage = NAMING }

inline count() {
	if
	:: cutOff && (!slow || RULE(THE_FIELD_OUTWEIGHS_THE_TRIP)) -> home = 0; name()
	:: !cutOff && home && (CAN_SPARE || !RULE(HOME_WHILE_STILL_CALM)) -> name()
	:: else -> putOff = putOff || (home && slow)
	fi;
	require(!cutOff || stage == NAMING, Stuck)
}

active proctype world() {
end:
	do
	:: atomic {
		stage != GONE ->
		if
		:: changing = !changing
		:: slow = !slow
		:: cutOff = 1
		:: stage == OVER && cutOff -> home = 0; stage = COUNTING
		:: stage == OVER && !cutOff && (CAN_SPARE || !RULE(HOME_ONCE_CALM)) ->
			home = 1;
			if
			:: stage = COUNTING
			:: name() /* a neighbouring zone has counted for it */
			fi
		:: stage == COUNTING -> count()
		:: stage != OVER -> stage = OVER /* it has run out of rounds */
		:: stage == NAMING ->
			reach(HOME_AFTER_A_SLOW_SPELL, home && putOff); reach(SLOWS_ONCE_NAMED, home && slow); stage = GONE
		fi
	}
	od
}
