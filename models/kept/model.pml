/* protocol/zone/witnesses.go and protocol/relay/witness.go. Each epoch has a hold. At any instant every node may lose power, and
 * the agents start from any older disks. One relay's node may be in reach, and its disk and the API's are sound. Messages stay, so they may be late or repeated. */

#include "../common.pml"

/* Rules. */
#define ANSWER_AWAITS_WITNESS 1
#define WITNESS_AWAITS_ITS_WRITE 2
#define API_IS_THE_LAST_WITNESS 3

/* Situations. */
#define KEPT_DURING_A_LATER_WRITE 1

/* Verdict: a hold has been answered, and neither disk would show its loss. */
byte EntryLost;

#define EPOCHS 3
#define WRITES 4

byte certified, asked, told, kept, answered;

/* The node's epoch: in its memory, in the write under way, and on its disk. It owes word of one, once write number needs has ended. */
byte noted, storing, stored, owed, needs, begun, last;
/* The epoch on the API's disk. */
byte witnessed;
byte e;

active proctype world() {
	do
	:: atomic {
		if
		:: certified < EPOCHS -> certified++
		:: asked = certified
		:: asked && !owed -> choose(owed, 1, asked); noted = MAX(noted, owed); needs = begun + RULE(WITNESS_AWAITS_ITS_WRITE)
		:: begun == last && begun < WRITES -> begun++; storing = noted
		:: begun > last -> last = begun; stored = storing
		:: owed && (last >= needs || begun == last && stored == noted) -> reach(KEPT_DURING_A_LATER_WRITE, begun > last); told = owed; owed = 0
		:: kept = MAX(kept, told)
		:: choose(e, 0, certified); when(e <= kept || !RULE(ANSWER_AWAITS_WITNESS), answered = MAX(answered, e))
		:: choose(e, 0, certified); witnessed = (RULE(API_IS_THE_LAST_WITNESS) -> MAX(witnessed, e) : 0); answered = MAX(answered, e) /* no relay's word comes */
		fi;
		e = 0;
		require(stored >= answered || witnessed >= answered, EntryLost)
	}
	od
}
