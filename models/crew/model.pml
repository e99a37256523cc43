/* protocol/zone/crews.go and visits.go. A crew holds a relay of a feeder that is in a mode of the utility's own, in which nothing recloses.
 * Any mode may be ordered, and the way to fast trip leads through normal. The crew may visit its relay. Whoever placed the hold then takes
 * the relay back with a release that has no id, and may repeat that at any time. The relay's node may have yet to see the visit, and may restart. */

#include "../common.pml"

/* Rules. */
#define WAY_IS_JUDGED 1
#define TAKING_BACK_LIFTS_NO_HOLD 2
#define READING_FOLLOWS_THE_RELEASE 3
#define UNREAD_RELAY_MAY_HAVE_A_VISIT 4
#define HOLD_KEEPS_A_CHOICE 5
#define HOLD_NAMES_THE_BOOT 6
#define UNDATED_HOLD_MAY_HAVE_A_VISIT 7

/* Situations. */
#define FAST_TRIP_AFTER_A_VISIT 1
#define LIFTED_WITH_NO_ID 2

/* A relay recloses while the crew counts on its hold. */
byte Undone;

#define NORMAL 0
#define OWN 1
#define FAST 2

byte relays = OWN, asked = OWN;
bit held = 1, dated = 1; /* the log */
/* The node has yet to read a visit, has seen one, or has restarted since the hold. The leader was last told that it had seen one. */
bit unseen, seen, restarted, told;
bit working = 1, theirs, takingBack, unread;
/* The way back from the group that the crew has chosen leads through one that recloses. */
bit detour;

#define RULED_OUT (!told && (!unread || !RULE(UNREAD_RELAY_MAY_HAVE_A_VISIT)) && (!restarted || !RULE(HOLD_NAMES_THE_BOOT)))

inline release() {
	when(!unread && RULE(READING_FOLLOWS_THE_RELEASE), seen = seen || unseen; unseen = 0; told = seen);
	when((dated -> RULED_OUT : !RULE(UNDATED_HOLD_MAY_HAVE_A_VISIT)) || !RULE(TAKING_BACK_LIFTS_NO_HOLD), held = 0)
}

active proctype world() {
end:
	do
	:: atomic {
		if
		:: choose(asked, NORMAL, FAST)
		:: relays == OWN && asked != OWN && (!held || asked == FAST && !RULE(WAY_IS_JUDGED)) -> relays = NORMAL
		:: relays == NORMAL -> relays = asked; reach(FAST_TRIP_AFTER_A_VISIT, relays == FAST && takingBack)

		:: unread = !unread
		:: !unread -> seen = seen || unseen; unseen = 0
		:: told = seen
		:: restarted = 1; seen = 0; unseen = 0
		:: dated = 0 /* a new log has the hold, and not its start */
		:: working -> theirs = 1; unseen = 1; choose(detour, 0, 1)
		:: theirs || takingBack -> takingBack = 1; release();
			when(theirs && !unread && !(detour && held && RULE(HOLD_KEEPS_A_CHOICE)), theirs = 0; require(!detour || !working, Undone))
		:: !theirs && !takingBack && held -> release(); when(!held, reach(LIFTED_WITH_NO_ID, true); working = 0) /* the work is over */
		:: told = 0 /* an election */
		:: working = 0; held = 0 /* a release by its id */
		fi;
		require(!working || relays != NORMAL, Undone)
	}
	od
}
