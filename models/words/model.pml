/* protocol/wire/words.go, and hosting/control/standing/give.go and cancel.go. An order stands in one feeder. Two requests give it again and two cancel it.
 * Each may be tried at both of two APIs, which read the log only when they can. Whatever has been sent may arrive at any later time, again and again. */

#include "../common.pml"

/* Rules. */
#define CANCELLING_ENDS_ONLY_THE_SEEN 1
#define KNOWN_GIVING_IS_NO_WORD 2
#define KNOWN_CANCELLING_IS_NO_WORD 3

/* A cancelling ends a giving that came after it; a giving that has been cancelled stands again. */
byte Undone, Revived;

#define KEY(k) (1 << (k))
#define COUNT(set) (((set) & 1) + ((set) >> 1))
#define TRY (2 * api + k)

byte givings, ended, cancellings; /* the log's keys */
bit stands = 1;
byte seen[2], known[2]; /* the givings and the cancellings that each API has heard of */
byte given; /* on the way to the log */
bit cancels[4]; byte ends[4]; /* each try of a cancelling, and the givings that it has seen */

/* These only judge: the givings that began after each try, and after each cancelling had been logged. */
byte afterTry[4], afterLog[2];

active proctype world() {
	byte api, k, i;
	do
	:: atomic {
		choose(api, 0, 1);
		choose(k, 0, 1);
		if
		:: seen[api] = seen[api] | givings; known[api] = cancellings
		:: when(!(given & KEY(k)),
				for (i : 0 .. 3) { afterTry[i] = afterTry[i] | cancels[i] * KEY(k) };
				for (i : 0 .. 1) { afterLog[i] = afterLog[i] | (cancellings >> i & 1) * KEY(k) });
			given = given | KEY(k);
			if
			:: !cancellings -> seen[api] = seen[api] | KEY(k) /* its API saves it in a zone that the other does not hear */
			:: skip
			fi
		:: !cancels[TRY] && !(known[api] & KEY(k) && RULE(KNOWN_CANCELLING_IS_NO_WORD)) -> cancels[TRY] = 1; ends[TRY] = seen[api]

		:: given & KEY(k) && !(ended & KEY(k) && RULE(KNOWN_GIVING_IS_NO_WORD)) ->
			require(stands || !(ended & KEY(k)), Revived);
			givings = givings | KEY(k); stands = 1
		:: cancels[TRY] && (RULE(CANCELLING_ENDS_ONLY_THE_SEEN) -> !(givings & ~(ended | ends[TRY])) : COUNT(ends[TRY]) >= COUNT(givings)) ->
			require(!(givings & ~ended & (afterTry[TRY] | afterLog[k])), Undone);
			ended = ended | ends[TRY]; givings = givings | ended; cancellings = cancellings | KEY(k); stands = 0
		fi;
		api = 0; k = 0; i = 0
	}
	od
}
