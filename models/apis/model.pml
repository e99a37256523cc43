/* Orders about one thing go through two APIs to a zone or, with SITE, to a site's node. One that its client has given up never
 * takes effect after one that was given since, and one that is repeated at the other API takes effect once.
 * The network keeps every copy for any time. Each API keeps its own orders in sequence, which is assumed here. */

#include "../common.pml"

#ifndef SITE
#define SITE 0
#endif
#define ORDERS 3

/* Rules. */
#define ORDER_HAS_SEEN 1
#define PRECEDENTS_IN_LOG 2
#define NEEDLESS_IS_PRECEDENT 3
#define KEY_TAKEN_ONCE 4
#define RENEW_ON_PROOF 5
#define REQUEST_HAS_DATE 6
#define START_IS_A_RIVAL 7

/* Situations. */
#define FOLLOWS_ONCE_RENEWED 1
#define TAKEN_AT_THE_NEXT 2

byte Undone, Twice;

#define COPY(o, a) (2 * o + a)

/* A copy is an order at one API. Its date is the epoch that the API had seen, or a time on the node's clock. */
bit sent[2 * ORDERS], refused[2 * ORDERS], renewed[2 * ORDERS];
byte date[2 * ORDERS];

/* A client is at one API, until it gives up. earlier has the orders that were given up before its own was given. */
bit given[ORDERS], givenUp[ORDERS], moved[ORDERS], at[ORDERS];
byte earlier[ORDERS];

/* now is the zone's epoch, or the node's clock. last has that of each API's last order, and seen what each has heard of the other's. */
byte now, started, last[2], seen[2], keys;
bit state, restarted;

/* What truly happened: the orders that this life has carried out, and by API those that a later one has ruled out. */
byte done, barred[2];

inline send(o, a) {
	sent[COPY(o, a)] = 1;
	date[COPY(o, a)] = (SITE -> now : seen[a])
}

inline judge(o, a) {
	if
	:: HAS(barred[a], o)
	:: !HAS(barred[a], o) && HAS(keys, o) && RULE(KEY_TAKEN_ONCE)
	:: else ->
		if
		:: MAX(last[1 - a], started) > date[COPY(o, a)] && RULE(ORDER_HAS_SEEN) && RULE(REQUEST_HAS_DATE) -> refused[COPY(o, a)] = 1
		:: else ->
			require(!HAS(barred[1 - a], o), Undone);
			require(!HAS(done, o), Twice);
			reach(FOLLOWS_ONCE_RENEWED, renewed[COPY(o, a)]);
			reach(TAKEN_AT_THE_NEXT, moved[o] && at[o] == a);
			now++;
			when(state != o % 2 || RULE(NEEDLESS_IS_PRECEDENT), last[a] = now);
			state = o % 2; keys = keys | 1 << o; done = done | 1 << o; barred[a] = barred[a] | earlier[o]
		fi
	fi;
	sent[COPY(o, a)] = 0; date[COPY(o, a)] = 0; renewed[COPY(o, a)] = 0
}

active proctype world() {
	byte o, a;
	do
	:: atomic {
		choose(o, 0, ORDERS - 1);
		choose(a, 0, 1);
		if
		:: !given[o] -> given[o] = 1; at[o] = a; earlier[o] = givenUp[0] | givenUp[1] << 1 | givenUp[2] << 2; send(o, a)
		:: given[o] -> givenUp[o] = 1
		:: o < 2 && given[o] && !givenUp[o] && !moved[0] && !moved[1] && at[o] != a -> printf("the client tries the next API\n"); moved[o] = 1; at[o] = a; send(o, a)
		:: sent[COPY(o, a)] -> judge(o, a)
		:: refused[COPY(o, a)] && (!givenUp[o] && at[o] == a || !RULE(RENEW_ON_PROOF)) ->
			refused[COPY(o, a)] = 0; renewed[COPY(o, a)] = REACH == FOLLOWS_ONCE_RENEWED; send(o, a)
		:: !SITE -> seen[a] = MAX(seen[a], last[1 - a])
		:: !SITE && !RULE(PRECEDENTS_IN_LOG) -> printf("another leader is elected\n"); last[0] = 0; last[1] = 0
		:: SITE && !restarted -> printf("the node restarts\n");
			restarted = 1; now++; last[0] = 0; last[1] = 0; keys = 0; done = 0;
			when(RULE(START_IS_A_RIVAL), started = now)
		:: skip
		fi;
		o = 0; a = 0
	}
	od
}
