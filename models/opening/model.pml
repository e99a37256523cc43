/* protocol/zone/roll.go and switchgear/roll.go. A withdrawn tie cuts its load off only if its zone could just now take the relays back.
 * The relay, the leader's majority and the log are lost at any time, and the leader learns of that late or never.
 * What fails after it has been heard for an opening is past any rule, so the verdict goes by when that opening fell due. */

#include "../common.pml"

/* Rules. */
#define CALL_TO_OPEN 1
#define CALL_RELAYS 2
#define MAJORITY_SINCE_CALL 3
#define UNKNOWN_OBSTRUCTS 4

/* Situations. */
#define OPENS_AFTER_TROUBLE 1

byte Stranded;

/* How things are, and which troubles have stood ever since the opening fell due. */
bool silent, minority, unknown, stoodSilent, stoodMinority, stoodUnknown, troubled;
/* The leader: it has the call, has given the relay up, and has heard the relay and a majority since the call. */
bool called, lost, relayHeard, confirmed;
/* A grant on its way, and the node's last. */
bool flying, flyingCleared, flyingObstructed, cleared, obstructed, due;

inline settle() { stoodSilent = stoodSilent && silent; stoodMinority = stoodMinority && minority; stoodUnknown = stoodUnknown && unknown }

inline forget() { called = false; relayHeard = false; confirmed = false }

active proctype world() {
end:
	do
	:: atomic { silent = !silent; settle() }
	:: atomic { minority = !minority; settle() }
	:: atomic { unknown && !silent -> unknown = false; settle() }
	/* A new leader, whose log may be empty. */
	:: atomic { forget(); lost = false; if :: skip :: unknown = true fi }
	:: atomic { silent -> lost = true }
	:: atomic { !silent -> lost = false; relayHeard = called }
	:: atomic { !minority -> confirmed = called }
	:: atomic { due && !called -> called = true }
	:: atomic { flying = true;
		flyingCleared = called && (relayHeard || lost || !RULE(CALL_RELAYS)) && (confirmed || !RULE(MAJORITY_SINCE_CALL));
		flyingObstructed = lost || unknown && RULE(UNKNOWN_OBSTRUCTS) }
	:: atomic { flying -> cleared = flyingCleared; obstructed = flyingObstructed; flying = false }
	/* The opening. Each time that it falls due, as after a restart, it has a call with a new number. */
	:: atomic { due = true; forget(); cleared = false; flyingCleared = false;
		stoodSilent = silent; stoodMinority = minority; stoodUnknown = unknown; troubled = silent && minority && unknown }
	:: atomic { due && (cleared || !RULE(CALL_TO_OPEN)) && !obstructed ->
		require(!stoodSilent && !stoodMinority && !stoodUnknown, Stranded); reach(OPENS_AFTER_TROUBLE, troubled) }
	od
}
