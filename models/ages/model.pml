/* protocol/zone/ages.go and hearOrders in protocol/switchgear/waiting.go. Holds and fast trips, here both called stops, come and go
 * while a switch hears nothing. The log forgets their notes, and the node and the agents restart. The node may lose its memory. */

#include "../common.pml"

/* Rules. */
#define LOG_KEEPS_THE_LAST_STOP 1
#define FIRST_GRANT_GOES_BY_AGE 2
#define ONLY_TRUE_AGES_COUNT 3
#define NODE_REMEMBERS_STOPS 4
#define AGE_SPARES_A_LATER_ORDER 5
#define NEW_NODE_HAS_HEARD_NONE 6

/* Situations. */
#define GOES_ON_AFTER_A_BLACKOUT 1

/* A request goes on after a later stop. One is stopped though some node could tell that it is the later. */
byte Held, Unfollowed;

#define MOST 3

/* The zone has had so many stops. Its leader saw the last as it was done, and first saw it after the request. */
byte stops;
bit noted, dated, seenLater;
/* The node. remembered is what its memory has, plus 1, or 0 if that is empty. */
byte newest, remembered = 1;
bit first, asked;
/* This only judges. */
bit overtaken;

active proctype world() {
	byte told;
	bit counts, halts;
end:
	do
	:: atomic {
		if
		:: stops < MOST -> stops++; noted = 1; dated = 1; seenLater = asked; overtaken = asked
		:: noted = 0
		:: dated = 0; seenLater = asked /* the agents restart */
		:: first = 1; newest = 0; asked = 0; overtaken = 0 /* the node does */
		:: first = 1; newest = 0; asked = 0; overtaken = 0; remembered = 0 /* with an empty folder */
		:: !asked -> asked = 1; seenLater = 0
		:: told = (noted || RULE(LOG_KEEPS_THE_LAST_STOP) -> stops : 0);
			counts = dated || !RULE(ONLY_TRUE_AGES_COUNT) || told >= remembered && RULE(NODE_REMEMBERS_STOPS) && (remembered > 0 || RULE(NEW_NODE_HAS_HEARD_NONE));
			halts = asked && told > newest && (!first || counts && RULE(FIRST_GRANT_GOES_BY_AGE)) && (seenLater || !RULE(AGE_SPARES_A_LATER_ORDER));
			require(halts || !overtaken, Held);
			require(!halts || overtaken || !dated && told >= remembered, Unfollowed);
			reach(GOES_ON_AFTER_A_BLACKOUT, asked && !halts && first && seenLater && told > 0);
			newest = MAX(newest, told); remembered = MAX(remembered, told + 1);
			first = 0; asked = asked && !halts; overtaken = 0; told = 0; counts = 0; halts = 0
		fi
	}
	od
}
