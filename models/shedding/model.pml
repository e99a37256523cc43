/* protocol/agent/shedding.go, homing.go and canvass.go, and beat/room.go. One zone has three agents, and the first is its home.
 * Each has one load while it follows, one as high or higher while it leads, and a rank by what it reaches. Those stay as they are. */

#include "../common.pml"

/* Rules. */
#define HEIR_HAS_ROOM 1
#define HEIR_REACHES_AS_MUCH 2
#define HOME_ONLY_TO_A_LIGHT_LOOP 3
#define HOME_WAITS_WHILE_SPARED 4
#define ONLY_THE_FULL_BURDEN_THE_SPARED 5
#define SHEDDING_BACKS_OFF 6

/* Situations. */
#define SHED_ON_TO_THE_THIRD 1
#define HOME_IS_TRIED_AGAIN 2

/* Needless: a zone is shed to a server that is as full. Stuck: a starved leader stays beside a light follower that reaches as much.
 * Swings: a zone returns to an agent that has shed it, though that is still no lighter, or is spared, or sheds it again at once. */
byte Needless, Stuck, Swings;

#define LIGHT 0
#define MIDDLING 1
#define STARVED 2
#define FULL 3

byte following[3], leading[3], rank[3], leader;
/* An agent that sheds is spared, and pauses, until the waits end. Those double, so it takes ever longer to come round to that. */
bit hasShed[3], waits[3];

#define HAS_ROOM(a) (following[a] < leading[leader] || !RULE(HEIR_HAS_ROOM))
#define MAY_BURDEN(a) (!waits[a] || leading[leader] == FULL || !RULE(ONLY_THE_FULL_BURDEN_THE_SPARED))
#define DOES_AS_WELL(a) (rank[a] >= rank[leader] || !RULE(HEIR_REACHES_AS_MUCH))
#define MAY_OFFER (leading[leader] >= STARVED && (!waits[leader] || !RULE(SHEDDING_BACKS_OFF)))
#define SHEDS_TO(a) (a != leader && MAY_OFFER && HAS_ROOM(a) && MAY_BURDEN(a) && DOES_AS_WELL(a))
#define IS_LIGHT(a) (following[a] == LIGHT || !RULE(HOME_ONLY_TO_A_LIGHT_LOOP))
#define GOES_TO(a) (a < leader && IS_LIGHT(a) && (!waits[a] || !RULE(HOME_WAITS_WHILE_SPARED)) && rank[a] >= rank[leader])
#define COULD_RELIEVE(a) (a != leader && following[a] == LIGHT && rank[a] >= rank[leader])

inline shed(heir) {
	require(following[heir] < leading[leader], Needless);
	require(!waits[leader] && (!waits[heir] || leading[leader] == FULL), Swings);
	reach(SHED_ON_TO_THE_THIRD, waits[0] && leader == 1 && heir == 2);
	hasShed[leader] = 1; waits[leader] = 1; leader = heir
}

inline goHome(heir) {
	require(!hasShed[heir] || (!waits[heir] && following[heir] == LIGHT), Swings);
	reach(HOME_IS_TRIED_AGAIN, hasShed[heir]);
	leader = heir
}

inline makeWay(heir) { require(!hasShed[heir], Swings); leader = heir }

active proctype world() {
	byte a, drawn;
	atomic {
		for (a : 0 .. 2) {
			select (drawn : LIGHT .. FULL); following[a] = drawn;
			choose(drawn, following[a], FULL); leading[a] = drawn;
			select (drawn : 0 .. 1); rank[a] = drawn
		};
		select (leader : 0 .. 2)
	};
	do
	:: atomic { SHEDS_TO(0) -> shed(0) }
	:: atomic { SHEDS_TO(1) -> shed(1) }
	:: atomic { SHEDS_TO(2) -> shed(2) }
	:: atomic { GOES_TO(0) -> goHome(0) }
	:: atomic { GOES_TO(1) -> goHome(1) }
	:: atomic { rank[0] > rank[leader] -> makeWay(0) }
	:: atomic { rank[1] > rank[leader] -> makeWay(1) }
	:: atomic { rank[2] > rank[leader] -> makeWay(2) }
	:: waits[0] -> waits[0] = 0
	:: waits[1] -> waits[1] = 0
	:: waits[2] -> waits[2] = 0
	:: else -> break
	od;
	require(leading[leader] < STARVED || !(COULD_RELIEVE(0) || COULD_RELIEVE(1) || COULD_RELIEVE(2)), Stuck)
}
