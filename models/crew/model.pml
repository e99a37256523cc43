/* protocol/zone/crews.go and visits.go. A crew holds a relay of a feeder that is in a mode of the utility's own, in which nothing recloses.
 * Any mode may be ordered, and the way to fast trip leads through normal. The crew may visit its relay. Whoever placed the hold then takes
 * the relay back with a release that has no id, and may repeat that at any time. */

#include "../common.pml"

/* Rules. */
#define WAY_IS_JUDGED 1
#define TAKING_BACK_LIFTS_NO_HOLD 2
#define VISIT_IS_LOGGED 3
#define UNREAD_RELAY_MAY_HAVE_A_VISIT 4
#define HOLD_KEEPS_A_CHOICE 5

/* Situations. */
#define FAST_TRIP_AFTER_A_VISIT 1

/* A relay recloses while the crew counts on its hold. */
byte Undone;

#define NORMAL 0
#define OWN 1
#define FAST 2

byte relays = OWN, asked = OWN;
bit held = 1, visited; /* the log */
bit working = 1, theirs, takingBack, unread;
/* The way back from the group that the crew has chosen leads through one that recloses. */
bit detour;

active proctype world() {
end:
	do
	:: atomic {
		if
		:: choose(asked, NORMAL, FAST)
		:: relays == OWN && asked != OWN && (!held || asked == FAST && !RULE(WAY_IS_JUDGED)) -> relays = NORMAL
		:: relays == NORMAL -> relays = asked; reach(FAST_TRIP_AFTER_A_VISIT, relays == FAST && takingBack)

		:: unread = !unread; when(theirs, visited = visited || !unread)
		:: working -> theirs = 1; visited = visited || !unread; choose(detour, 0, 1)
		:: theirs || takingBack ->
			takingBack = 1;
			when(!(visited && RULE(TAKING_BACK_LIFTS_NO_HOLD)) && !(unread && RULE(UNREAD_RELAY_MAY_HAVE_A_VISIT)), held = 0);
			when(theirs && !unread && !(detour && held && RULE(HOLD_KEEPS_A_CHOICE)), theirs = 0; require(!detour || !working, Undone))
		:: visited = theirs && !unread || visited && RULE(VISIT_IS_LOGGED) /* an election */
		:: working = 0; held = 0 /* a release by its id */
		fi;
		require(!working || relays != NORMAL, Undone)
	}
	od
}
