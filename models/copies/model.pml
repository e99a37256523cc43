/* protocol/link/copies.go and protocol/relay/copies.go. One relay's node runs twice, and the leader's link has met both boots.
 * Either copy may stop, or freeze with a grant in hand. The relay takes one connection. Timers count ticks down.
 * Left out: the first meeting with each boot, which passes for a restart, and rights that an earlier leader gave. */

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

/* Situations. */
#define LOWER_MOVES_IT 1

/* The leader believes one copy while the other may write; it leaves a higher copy that runs; no copy can ever move the relay. */
byte TwoWriters, InTurn, Stuck;

/* met is the link's boot, and line the copy that has the connection. waits is what the link knows of the rights that it has passed on. */
byte met, line = NOBODY, right[2], waits, n;
bit runs[2], withheld;

#define OTHER (1 - met)
#define WANTED (OTHER == HIGHER || (!runs[met] && RULE(SILENT_COPY_IS_LEFT)) || !RULE(HIGHER_BOOT_STAYS))

inline tick() { DOWN(right[0]); DOWN(right[1]); DOWN(waits) }

inline grant() { when(!withheld, right[met] = RIGHT; waits = RIGHT) }

inline hearOther() {
	if
	:: !runs[OTHER] || !WANTED
	:: runs[OTHER] && WANTED && waits && RULE(OUTWAIT_THE_COPY) -> withheld = RULE(NO_GRANT_WHILE_LEAVING)
	:: else ->
		require(met == LOWER || !runs[HIGHER], InTurn);
		require(right[met] == 0, TwoWriters);
		met = OTHER; withheld = 0; waits = 0
	fi
}

inline tellOfTheDouble() { when(line == OTHER && RULE(UNGRANTED_COPY_HANGS_UP), line = NOBODY) }

active proctype world() {
	atomic { runs[0] = 1; runs[1] = 1; choose(met, LOWER, HIGHER) }
	do
	:: atomic {
		if
		:: skip; tick()
		:: skip; grant()
		:: skip; hearOther()
		:: withheld = 0 /* the other has not been heard for a while */
		:: choose(n, LOWER, HIGHER); runs[n] = !runs[n]; when(line == n, line = NOBODY)
		:: choose(n, LOWER, HIGHER); when(runs[n] && line == NOBODY, line = n)
		:: skip; tellOfTheDouble()
		fi;
		n = 0
	}
	:: runs[0] || runs[1] -> break
	od;

	/* Faults end, and the leader keeps granting. */
	atomic {
		for (n : 0 .. RIGHT) { grant(); hearOther(); tick() }
		tellOfTheDouble();
		require(runs[met] && line != OTHER, Stuck);
		reach(LOWER_MOVES_IT, met == LOWER)
	}
}
