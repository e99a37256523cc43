/* Rules that were tried, so that survivor A could go on with C, which is logged out, once survivor B is silent.
 * None is in the code: see journal/absent-agent.md. A cannot tell whether B is dead or cut off.
 * One machine's disk is put back, and the absence model has the rest of recovery. */

#include "../common.pml"

/* What A needs before it takes C back. In each, it also notes that on its own disk. */
#define NOTHING_MORE 1
#define LAPSE 2 /* B has been silent for so long that its word has run out */
#define FIELD 3 /* the relays' nodes have stored that A does so, and a recovery from the partner asks them */

#ifndef FIELD_BESIDE_A
#define FIELD_BESIDE_A 0 /* those nodes run on A's machine */
#endif

/* Situations: what is wanted, and what logging C out is for. */
#define GOES_ON_WITHOUT_B 1
#define RECOVERS_AT_ONCE 2
#define RECOVERS_AFTER_A_REBOOT 3

#define WORD_LASTS 2

byte EntryLost;

/* silence is the time since A and B last heard each other. */
byte silence;
bit runs = 1, reunited, onDisk, inField, confirmed;

active proctype world() {
end:
	do
	:: atomic { silence < WORD_LASTS -> silence++ }
	:: atomic { runs && !reunited -> silence = 0 }
	:: atomic { runs && (NEEDS != LAPSE || silence == WORD_LASTS) -> reunited = 1; onDisk = 1; inField = (NEEDS == FIELD) }
	:: atomic { runs && reunited -> confirmed = 1; reach(GOES_ON_WITHOUT_B, true) }
	:: atomic { runs = 0; reunited = 0 }
	:: atomic { !runs -> onDisk = 0; when(FIELD_BESIDE_A, inField = 0) }
	:: atomic {
		!runs && !onDisk && !inField && (NEEDS != LAPSE || silence < WORD_LASTS) ->
		require(!confirmed, EntryLost);
		reach(RECOVERS_AT_ONCE, true);
		reach(RECOVERS_AFTER_A_REBOOT, silence == WORD_LASTS);
		runs = 1
	}
	od
}
