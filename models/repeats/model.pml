/* protocol/zone/precedence.go and hosting/control/dispatch/repeats.go. A release with no id is tried any number of times. Once it has been
 * taken, or 2 s after it was first given, a new hold may be confirmed. The log may forget the release's key, or be lost. */

#include "../common.pml"

/* Rules. */
#define REPEAT_IS_DATED 1
#define FORGETTING_ENDS_THE_GRACE 2
#define LOST_LOG_OUTDATES 3

/* The new hold is lifted. */
byte Undone;

bit taken, graceOver, held;
bit keyKnown, holdKnown, heldLate, manySince, begunSince; /* the log */

#define OUTDATED (begunSince && RULE(LOST_LOG_OUTDATES) || holdKnown && (heldLate || manySince && RULE(FORGETTING_ENDS_THE_GRACE)))

active proctype world() {
end:
	do
	:: atomic {
		if
		:: graceOver = 1
		:: !held && (taken || graceOver) -> held = 1; holdKnown = 1; heldLate = graceOver
		:: keyKnown = 0; manySince = 1
		:: keyKnown = 0; holdKnown = 0; manySince = 0; begunSince = 1
		:: !keyKnown && !(OUTDATED && RULE(REPEAT_IS_DATED)) -> taken = 1; keyKnown = 1; require(!held, Undone)
		fi
	}
	od
}
