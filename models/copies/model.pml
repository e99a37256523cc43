/* protocol/link/copies.go and protocol/relay/copies.go. One relay's node runs twice, and the leader's link has met one of the boots.
 * Either copy may stop, or freeze with a grant in hand. The relay takes one connection. Timers count ticks down.
 * Left out: rights that an earlier leader gave, and that a new copy need not wait for a move to the very group that is wanted. */

#include "../common.pml"

#define LOWER 0
#define HIGHER 1
#define RIGHT 2
#define NOBODY 2

/* Rules. */
#define HIGHER_BOOT_STAYS 1
#define SILENT_COPY_IS_LEFT 2
#define OUTWAIT_THE_COPY 3
#define NO_GRANT_WHILE_LEAVING 4
#define UNGRANTED_COPY_HANGS_UP 5
#define NEW_COPY_WAITS 6
#define UNFIT_COPY_IS_LEFT 7

/* Situations. */
#define LOWER_MOVES_IT 1

/* The leader believes one copy while the other may write; it leaves a higher copy that is able; no copy can ever move the relay. */
byte TwoWriters, InTurn, Stuck;

/* met is the link's boot, and line the copy that has the connection. waits is what the link knows of the rights that it has passed on. */
byte met, line = NOBODY, right[2], waits, n;
bit runs[2], withheld, bothMet;

/* earlier is what is left of the rights of the leader's earlier boots. Only the copy that was started second waits for that. */
byte earlier, second;

/* blind cannot reach the relay, and unfit is the copy that the leader has found so. */
byte blind, unfit = NOBODY;

#define OTHER (1 - met)
#define ABLE(c) (runs[c] && c != blind)
#define OTHER_OUTRANKS (met == unfit || (OTHER != unfit && OTHER == HIGHER))
#define WANTED (OTHER_OUTRANKS || (!runs[met] && RULE(SILENT_COPY_IS_LEFT)) || !RULE(HIGHER_BOOT_STAYS))

inline tick() { DOWN(right[0]); DOWN(right[1]); DOWN(waits); DOWN(earlier) }

inline grant() { when(!withheld, right[met] = RIGHT; waits = RIGHT) }

inline noteUnfit() { when(runs[met] && met == blind && RULE(UNFIT_COPY_IS_LEFT), unfit = met) }

inline turn() { met = OTHER; earlier = MAX(earlier, waits); waits = 0; withheld = 0 }

inline hearOther() {
	if
	:: runs[OTHER] && !bothMet -> bothMet = 1; second = OTHER; turn()
	:: !runs[OTHER] || (bothMet && !WANTED)
	:: runs[OTHER] && bothMet && WANTED && waits && RULE(OUTWAIT_THE_COPY) -> withheld = RULE(NO_GRANT_WHILE_LEAVING)
	:: else ->
		require(met == LOWER || !ABLE(HIGHER), InTurn);
		turn()
	fi
}

inline tellOfTheDouble() { when(line == OTHER && RULE(UNGRANTED_COPY_HANGS_UP), line = NOBODY) }

active proctype world() {
	atomic { runs[0] = 1; runs[1] = 1; choose(met, LOWER, HIGHER); choose(blind, LOWER, NOBODY) }
	do
	:: atomic {
		if
		:: skip; tick()
		:: skip; grant()
		:: skip; hearOther()
		:: withheld = 0 /* the other has not been heard for a while */
		:: choose(n, LOWER, HIGHER); runs[n] = !runs[n]; when(line == n, line = NOBODY)
		:: choose(n, LOWER, HIGHER); when(ABLE(n) && line == NOBODY, line = n)
		:: skip; noteUnfit()
		:: skip; tellOfTheDouble()
		fi;
		require((met == second && earlier && RULE(NEW_COPY_WAITS)) || !right[OTHER], TwoWriters);
		n = 0
	}
	:: ABLE(0) || ABLE(1) -> break
	od;

	/* Faults end, and the leader keeps granting. */
	atomic {
		for (n : 0 .. 4 * RIGHT) { grant(); noteUnfit(); hearOther(); tick() }
		tellOfTheDouble();
		require(ABLE(met) && line != OTHER, Stuck);
		reach(LOWER_MOVES_IT, met == LOWER)
	}
}
