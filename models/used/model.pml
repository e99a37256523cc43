/* protocol/requests/requests.go and hosting/control/sites/statuses.go. One dated order for a switch is tried any number of times,
 * and any try may be lost. Another operator or the switchgear's controller may ask for the opposite, and its zone may stop it.
 * A hand-operated switch's node may restart, once the API has seen what its zone has saved. The model order has switchgear's restarts. */

#include "../common.pml"

/* Rules. */
#define USED_KEY_IS_NO_ORDER 1
#define CONTROLLER_OUTDATES 2
#define LOG_SHOWS_A_LATER_REQUEST 3
#define OLD_REPEAT_CROSSES_NOTHING 4

/* The order is taken after something later has undone it. */
byte Unordered;

bit byHand, old;
/* The node knows the key as its last, or as an earlier one. It knows of a later request, as the API does, which came within 2 s of the first try. */
bit lastKey, earlierKey, nodeKnows, apiKnows, soon;
/* These only judge. */
bit undone, opposed;

#define COUNTS (!soon || old && RULE(OLD_REPEAT_CROSSES_NOTHING))
#define OUTDATED ((nodeKnows || apiKnows && byHand && RULE(LOG_SHOWS_A_LATER_REQUEST)) && COUNTS)

inline oppose() { opposed = 1; undone = undone || lastKey; soon = !old }

active proctype world() {
	choose(byHand, 0, 1);
end:
	do
	:: atomic {
		if
		:: old = 1
		:: oppose(); nodeKnows = 1; apiKnows = 1; earlierKey = earlierKey || lastKey; lastKey = 0
		:: !byHand -> oppose(); nodeKnows = nodeKnows || RULE(CONTROLLER_OUTDATES)
		:: lastKey && !byHand -> undone = 1
		:: byHand && old -> lastKey = 0; earlierKey = 0; nodeKnows = 0
		:: !earlierKey && (lastKey -> !RULE(USED_KEY_IS_NO_ORDER) : !OUTDATED) ->
			require(!undone && !(opposed && old), Unordered);
			lastKey = 1; opposed = 0; nodeKnows = 0; apiKnows = 0
		fi
	}
	od
}
