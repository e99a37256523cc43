/* protocol/zone/crews.go. A feeder's fast trip is ordered, and ended by its time, a cancelling or an order for normal, which are all one here.
 * The way back may stall, an island may take the feeder over, and crews may hold it. A supervisor may override the holds that
 * they know of, and that may arrive at any time. All state is in the log, so elections and restarts change nothing. */

#include "../common.pml"

/* Rules. */
#define HOLD_KEEPS_THE_MODE 1
#define HOLD_CALLS_THE_END_BACK 2
#define ISLAND_KEEPS_ITS_ENDS 3
#define EARLIER_END_STAYS 4
#define OVERRIDE_KNOWS_ITS_HOLDS 5
#define RELEASE_FOLLOWS_THE_ORDERS 6
#define ONLY_BEGIN_PASSES_LOST_LOG 7
#define OVERRIDE_KNOWS_ITS_ORDER 8

/* Situations. */
#define OVERRIDDEN 1

/* The relays get back to normal under a hold that nobody has overridden. A fast trip returns after they have.
 * A feeder that nothing holds does not follow its orders. */
byte Undone, Revived, Unfollowed;

#define NORMAL 0
#define FAST 1
#define ISLAND 2
#define MOST_HOLDS 2

/* FAST is anywhere on the order of fast trip. */
byte relays = FAST;
bit asked = 1, ordered = 1, left, held;
byte holds, known; /* the number of the newest hold, and of the newest that an override knows of */
bit current; /* no order has come since the one that the override is about */

/* These only judge. excused is the newest hold that a supervisor has overridden. */
bit beenBack;
byte excused;

inline follow() {
	when(asked != ordered && (relays == FAST || relays == ISLAND && ordered && RULE(ISLAND_KEEPS_ITS_ENDS)), left = 1);
	when(asked, left = 0);
	ordered = asked || held && left && RULE(HOLD_KEEPS_THE_MODE)
}

active proctype world() {
end:
	do
	:: atomic {
		if
		:: asked -> asked = 0; when(relays == NORMAL && !left, beenBack = 1); follow()
		:: !asked -> asked = 1; current = 0; excused = 0; beenBack = 0; follow()

		:: ordered || relays == NORMAL -> relays = ISLAND
		:: ordered -> relays = FAST
		:: !ordered -> require(!held || beenBack || excused == holds, Undone); relays = NORMAL; beenBack = 1

		:: holds < MOST_HOLDS ->
			holds++; held = 1;
			when(relays == FAST && RULE(HOLD_CALLS_THE_END_BACK), left = 1);
			follow()
		:: held -> held = 0; when(RULE(RELEASE_FOLLOWS_THE_ORDERS), follow())

		/* A new log finds the relays in fast trip, under the hold lost-log. It was told to go to normal, by begin or by an order. */
		:: relays == FAST && holds < MOST_HOLDS ->
			holds++; held = 1; asked = 0; ordered = 0; left = 0;
			if
			:: excused = holds
			:: left = RULE(ONLY_BEGIN_PASSES_LOST_LOG)
			fi;
			follow()

		:: !asked -> known = holds; current = 1
		:: left && ordered && (known == holds || !RULE(OVERRIDE_KNOWS_ITS_HOLDS)) && (current || !RULE(OVERRIDE_KNOWS_ITS_ORDER)) ->
			reach(OVERRIDDEN, true);
			left = 0; ordered = asked; excused = (current -> known : 0); when(relays != FAST, beenBack = (excused == holds))
		fi;
		when(relays == NORMAL && !ordered && RULE(EARLIER_END_STAYS), left = 0);
		require(!(ordered && beenBack), Revived);
		require(held || ordered == asked, Unfollowed)
	}
	od
}
