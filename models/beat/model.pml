/* protocol/beat. A node gives pledges, one after another, and a peer watches the newest that it has heard of. What a pledge says
 * can stop being true at any moment: a follower's term ends, it restarts and must recover, or a relay's reading grows old.
 * The peer notes a moment, as when a clock stamp or a read arrives. Once its watch says that the pledge stood at or after that moment,
 * it must have. A pledge that is true stays as it is while its node is paused, but then nobody may vouch for it.
 *
 * Tokens and beats stay on their way for any time, are lost, and overtake each other. The list of ended pledges has room for one.
 * Either process may forget the pair once it has no use for it, and a thief with a neighbour's key may send beats. */

#include "../common.pml"

/* Rules. */
#define ASK_EACH_PLEDGE 1
#define ONLY_WHILE_RUNNING 2
#define ECHO_THE_QUESTION 3
#define ENDS_FIRST 4
#define GAP_ENDS_ALL 5
#define OVERTAKEN_TOKEN 6
#define KEEP_UNTIL_READ 7
#define KEY_OF_THE_PLEDGE 8
#define NUMBERS_GO_ON 9
#define STIR_AT_EACH_INPUT 10
#define STIR_AT_A_PAUSE 11
#define LAPSE_ON_TIME 12

/* Situations. */
#define VOUCHED_BY_A_BEAT 1
#define VOUCHED_AFTER_A_GAP 2

/* The verdict. */
byte FalselyVouched;

#ifndef PLEDGES
#define PLEDGES 2
#endif
#ifndef BEATS
#define BEATS 1
#endif

/* The giver's process. Its pledge has the serial given, or 0. */
byte count = 1, from = 1, upto = 1, listed, given, made;
/* It is asked only once its node has been stirred, or its time has run out. */
bit holds, paused, stirred, lapsed, echoes, forgot;
/* stood has a bit for each pledge, by the order of their giving, that has been true in a running node since the moment. */
byte stood;

/* The watcher's process. fresh says that its pair's time has reached the moment. */
byte watched, watchedOrder, since, read;
bit moment, fresh, vouched, gap;

typedef Token { byte serial, order, since }
typedef Beat { bit there, echoes; byte from, upto, listed }
typedef Question { bit there, late; byte read }
Token token;
Beat beats[BEATS];
Question question;
byte n;

inline note() { when(moment && given && holds && !paused, stood = stood | 1 << made) }

inline forget() { when(listed, from = upto); listed = 0 }

inline review() {
	if
	:: given && (stirred || lapsed && RULE(LAPSE_ON_TIME)) && (!holds && RULE(ASK_EACH_PLEDGE) || paused && RULE(ONLY_WHILE_RUNNING)) ->
		forget(); count++; upto = count; listed = given; given = 0; holds = 0
	:: else
	fi;
	stirred = 0; lapsed = 0
}

inline hear() {
	if
	:: beats[n].upto >= read ->
		when(watched && beats[n].echoes && !RULE(ENDS_FIRST), vouched = 1);
		if
		:: watched && beats[n].upto > read && beats[n].listed == watched -> watched = 0
		:: watched && MAX(read, since) < beats[n].from && RULE(GAP_ENDS_ALL) -> watched = 0; gap = 1
		:: else
		fi;
		read = beats[n].upto;
		fresh = fresh || beats[n].echoes || moment && !RULE(ECHO_THE_QUESTION)
	:: else
	fi
}

inline clearBeat() { beats[n].there = 0; beats[n].echoes = 0; beats[n].from = 0; beats[n].upto = 0; beats[n].listed = 0 }

active proctype world() {
	do
	:: atomic {
		choose(n, 0, BEATS - 1);
		if
		/* The node. */
		:: !given && !paused && made < PLEDGES -> count++; given = count; made++; holds = 1
		:: holds && !paused -> holds = 0; stirred = stirred || RULE(STIR_AT_EACH_INPUT)
		:: holds -> holds = 0; lapsed = 1
		:: paused = !paused; stirred = stirred || RULE(STIR_AT_A_PAUSE)
		:: given && holds && !paused -> token.serial = given; token.order = made; token.since = upto
		/* Its process. */
		:: true -> review();
			beats[n].there = 1; beats[n].echoes = echoes; beats[n].from = from; beats[n].upto = upto; beats[n].listed = listed;
			when(!RULE(KEEP_UNTIL_READ), listed = 0)
		:: question.there -> echoes = question.late; when(question.read >= upto, forget())
		:: !given && !forgot -> forgot = 1; count = (RULE(NUMBERS_GO_ON) -> count + 1 : 1); from = count; upto = count; listed = 0; echoes = 0
		/* The watcher, and its process. */
		:: !moment -> moment = 1
		:: question.there = 1; question.late = moment; question.read = read
		:: token.serial && token.serial != watched && (token.since >= read || !RULE(OVERTAKEN_TOKEN)) ->
			watched = token.serial; watchedOrder = token.order; since = token.since
		:: beats[n].there -> hear()
		:: beats[n].there -> clearBeat()
		:: watched -> watched = 0
		:: !watched -> read = 0; fresh = 0
		:: moment && !RULE(KEY_OF_THE_PLEDGE) -> fresh = 1
		fi;
		note();
		vouched = vouched || watched && fresh;
		require(!vouched || HAS(stood, watchedOrder), FalselyVouched);
		reach(VOUCHED_BY_A_BEAT, vouched);
		reach(VOUCHED_AFTER_A_GAP, vouched && gap);
		when(!watched, since = 0; watchedOrder = 0);
		vouched = 0; n = 0
	}
	od
}
