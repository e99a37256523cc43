/* protocol/zone/switches.go and switchgear/switch.go. A zone is in a tie's mode, and the tie asks for ever. An operator may hold the
 * zone, and an island may form. A second leader may be elected, and the first never finds out. */

#include "../common.pml"

/* Rules. */
#define HOLD_REVOKES 1
#define HOLD_STOPS_RECLOSING 2
#define HOLD_WAITS 3
#define ISLAND_OPENS_TIE 4

/* Situations. */
#define HAD_CLOSED 1
#define FOLLOWED_AFTER_TIE 2

/* The tie closes after a hold's answer; it is closed outside its mode; nothing is left to do, and an island is not followed. */
byte Held, Uncovered, Unfollowed;

/* A grant is one of these. */
#define ASK 1
#define PERMIT 2
#define OPEN_IT 3

typedef Leader {
	bit away, held, left; /* its log: the tie may hold a permit; the hold; the zone has left the tie's mode */
	bit island, closed; /* as last heard */
	byte sent, grant; /* the newest, and the same while it is on its way */
	bit dealt, answered /* the node has dealt with that, and has said so */
}

Leader leader[2];
#define OURS leader[l]
byte elected = 1;

/* The tie and its node, whose report is a position plus 1. */
bit closed, closing, wasClosed;
byte obeys, follows, told;
bit toldNewest;

bit island, inForce;
byte l;

#define STOPPED (OURS.held && RULE(HOLD_REVOKES) && (!OURS.closed || RULE(HOLD_STOPS_RECLOSING)))
#define DUE (OURS.island && RULE(ISLAND_OPENS_TIE) -> OPEN_IT : (OURS.away && !STOPPED && !OURS.island -> PERMIT : ASK))
#define CURRENT (OURS.answered && OURS.sent == DUE)

inline tieActs() {
	if
	:: !closing && !closed && obeys == PERMIT -> closing = 1
	:: closing -> closing = 0; closed = 1; wasClosed = 1; require(!inForce, Held)
	:: closed && (obeys == OPEN_IT || !island) -> closed = 0 /* it may trip, but an island must not depend on that */
	:: follows != 0 && !closing -> told = closed + 1; toldNewest = leader[follows - 1].dealt
	:: told != 0 -> l = follows - 1; OURS.closed = told - 1; OURS.answered = toldNewest; told = 0; toldNewest = 0
	:: else
	fi
}

inline leaderActs() {
	if
	:: OURS.sent = DUE; OURS.grant = DUE; OURS.dealt = 0; OURS.answered = 0; when(follows == l + 1, toldNewest = 0)
	:: OURS.grant != 0 ->
		when(follows <= l + 1, when(follows != l + 1, told = 0; toldNewest = 0); follows = l + 1; obeys = OURS.grant; OURS.dealt = 1);
		OURS.grant = 0
	:: island -> OURS.island = 1
	fi
}

inline logs() {
	if
	:: OURS.held = 1
	:: !OURS.left && !OURS.held && !OURS.island -> OURS.away = 1
	:: (OURS.held || OURS.island) && CURRENT && OURS.sent != PERMIT && !OURS.closed -> OURS.away = 0; OURS.left = 1
	:: OURS.held && (!OURS.away || CURRENT || !RULE(HOLD_WAITS)) -> inForce = 1; reach(HAD_CLOSED, OURS.closed)
	:: elected == 1 -> elected++; leader[1].away = OURS.away; leader[1].held = OURS.held; leader[1].left = OURS.left
	fi
}

init {
	do
	:: atomic {
		if
		:: tieActs()
		:: choose(l, 0, elected - 1); leaderActs()
		:: l = elected - 1; logs()
		:: island = 1
		fi;
		l = elected - 1;
		require(!closed || !OURS.left, Uncovered);
		require(!(OURS.island && CURRENT && OURS.closed && closed && obeys != OPEN_IT), Unfollowed);
		reach(FOLLOWED_AFTER_TIE, OURS.island && OURS.left && wasClosed && !OURS.held);
		l = 0
	}
	od
}
