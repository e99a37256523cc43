/* protocol/replica/witness.go. Any number of disks are put back, and no epoch is certified twice.
 * A log is its length, and recovery reads all answers at one instant: the recovery model has the rest.
 * With SEALED a copy betrays itself and no witness answers. Without, a witness knows the last epoch.
 * With LATE each epoch is a term's first, and every witness may restart on what it has stored (protocol/node/leader.go).
 * With ABSENT the second entry logs the last agent out, and the others recover from each other (absence.go). */

#include "../common.pml"

#ifndef LATE
#define LATE 0
#endif
#ifndef ABSENT
#define ABSENT 0
#endif

/* Rules. */
#define DISTRUST_COPIES 1
#define ASK_WITNESSES 2
#define ONLY_A_MAJORITY_RUNS 3
#define TERM_STORED_WHEN_USED 4
#define TERM_STORED_SOON 5
#define NEW_LOG_STORED_AT_ONCE 6
#define PARTNER_ASKS_WITNESSES 7

/* Situations. */
#define GOES_ON_AFTER_BEGIN 1
#define RECOVERS_FROM_ONE_COPY 2
#define UNUSED_TERM_FORGOTTEN 3
#define RECOVERS_FROM_ITS_PARTNER 4

#define AGENTS 3
#define EPOCHS 5

byte EntryLost;

/* A log of 0 is none. */
byte log[AGENTS], certified = 1;
bool runs[AGENTS], distrusted[AGENTS], begun;
/* What the witnesses know and have stored, and the last epoch that has had an effect or is over half a second old. */
byte known = 1, stored = 1, binding = 1;
byte a, b, best, logs, running;

inline certify() {
	best = MAX(log[a], log[b]) + 1;
	require(best > binding, EntryLost);
	reach(UNUSED_TERM_FORGOTTEN, best <= certified);
	reach(GOES_ON_AFTER_BEGIN, begun);
	certified = MAX(certified, best); log[a] = best; log[b] = best; known = MAX(known, best);
	when(!LATE, binding = best)
}

inline witnesses() {
	if
	:: binding = known; when(RULE(TERM_STORED_WHEN_USED), stored = known) /* a move, a save or a permit */
	:: binding = known; when(RULE(TERM_STORED_SOON), stored = known) /* half a second passes */
	:: known = stored
	fi
}

inline restart() {
	runs[a] = false;
	if
	:: choose(b, 0, log[a]); log[a] = b; distrusted[a] = SEALED && RULE(DISTRUST_COPIES)
	:: skip
	fi
}

inline tally() {
	for (b : 0 .. AGENTS - 1) {
		best = MAX(best, log[b]);
		logs = logs + (log[b] > 0 && !distrusted[b]);
		running = running + runs[b]
	}
}

#define RUNNING (running > (RULE(ONLY_A_MAJORITY_RUNS) -> AGENTS / 2 : 0))
#define OUTRUN (!SEALED && RULE(ASK_WITNESSES) && !RUNNING && known > best)

/* A zone that waits is begun above every epoch, and held. */
inline recover() {
	tally();
	if
	:: logs > AGENTS / 2 && !OUTRUN ->
		reach(RECOVERS_FROM_ONE_COPY, distrusted[a] && log[a] < best);
		log[a] = best; runs[a] = true; distrusted[a] = false
	:: else ->
		certified++; begun = true; known = certified; binding = certified;
		when(LATE && RULE(NEW_LOG_STORED_AT_ONCE), stored = known);
		for (b : 0 .. AGENTS - 1) { log[b] = certified; runs[b] = true; distrusted[b] = false }
	fi
}

#define OUT(x) (ABSENT && !begun && x == 2)
#define SHOWS_OUT(x) (log[x] >= 2 && !distrusted[x])

inline recoverFromPartner() {
	b = 1 - a; best = MAX(log[a], log[b]);
	if
	:: SHOWS_OUT(b) && (runs[b] || SHOWS_OUT(a)) && !(RULE(PARTNER_ASKS_WITNESSES) && OUTRUN) ->
		reach(RECOVERS_FROM_ITS_PARTNER, log[a] < best && known < best);
		log[a] = best; runs[a] = true; distrusted[a] = false
	:: else
	fi
}

active proctype world() {
	for (a : 0 .. AGENTS - 1) { log[a] = 1; runs[a] = true }
end:
	do
	:: atomic {
		certified < EPOCHS ->
		choose(a, 0, AGENTS - 1);
		if
		:: runs[a] -> choose(b, 0, AGENTS - 1); when(a != b && runs[b] && !OUT(a) && !OUT(b), certify())
		:: !runs[a] -> recover()
		:: !runs[a] && a < 2 && OUT(2) -> recoverFromPartner()
		:: restart()
		:: LATE -> witnesses()
		fi;
		a = 0; b = 0; best = 0; logs = 0; running = 0
	}
	od
}
