/* link/dial.go and link/follow.go: an agent follows a gateway that dials out, and no copy or old datagram moves its route. */

#include "../common.pml"

/* Rules. */
#define KNOCK_MOVES_NOTHING 1
#define FOLLOW_THIS_BOOT 2
#define FOLLOW_THE_NEWEST 3
#define FOLLOW_THE_FRESH 4
#define REPLY_TO_THE_SOURCE 5

/* Situations. */
#define FOLLOWED_AFTER_BOTH_RESTART 1
#define WON_BACK_FROM_A_STRANGER 2

byte Misplaced, Stuck;

#define FRESH 1
#define DATAGRAMS 4
#define KEPT 2

/* The gateway's addresses are 1 and 2. */
#define NOWHERE 0
#define STRANGER 3

/* serial counts the gateway's datagrams over all of its lives, and so orders each life's counters too.
 * echoes is set if it was sent since the agent last met a boot, which is what its echo shows. read is for the verdict alone. */
typedef Datagram { byte serial, source, age; bit boot, toBoot, echoes, read }
Datagram kept[KEPT];

/* The gateway. */
byte address = 1, sent;
bit gatewayBoot;

/* The agent. Its route outlives a restart, or not. seen is a set of serials. */
byte route, highest, seen, latest;
bit agentBoot, met, metBoot;

byte i, d, from;

/* The gateway has heard from the agent's present life, by a probe or otherwise. */
inline send() {
	sent++;
	kept[d].serial = sent; kept[d].source = address; kept[d].age = 0;
	kept[d].boot = gatewayBoot; kept[d].toBoot = agentBoot; kept[d].echoes = true; kept[d].read = false
}

inline meet() {
	met = true; metBoot = kept[d].boot; highest = 0; seen = 0;
	for (i : 0 .. KEPT - 1) { kept[i].echoes = false }
}

inline follow() {
	require(!kept[d].read && kept[d].age <= FRESH && kept[d].serial > latest, Misplaced);
	reach(FOLLOWED_AFTER_BOTH_RESTART, agentBoot && kept[d].boot && route == 1 && from == 2);
	reach(WON_BACK_FROM_A_STRANGER, route == STRANGER && from == address);
	route = from
}

inline receive() {
	if
	:: RULE(FOLLOW_THIS_BOOT) && kept[d].toBoot != agentBoot
	:: met && kept[d].boot != metBoot && !kept[d].echoes
	:: met && kept[d].boot == metBoot && HAS(seen, kept[d].serial)
	:: else ->
		when(!met || kept[d].boot != metBoot, meet());
		when(from != route && (kept[d].serial > highest || !RULE(FOLLOW_THE_NEWEST)) && (kept[d].age <= FRESH || !RULE(FOLLOW_THE_FRESH)), follow());
		seen = seen | 1 << kept[d].serial; highest = MAX(highest, kept[d].serial); latest = MAX(latest, kept[d].serial);
		kept[d].read = true
	fi
}

active proctype world() {
end:
	do
	:: atomic {
		choose(d, 0, KEPT - 1);
		if
		:: for (i : 0 .. KEPT - 1) { kept[i].age = MIN(kept[i].age + 1, FRESH + 1) }
		:: address = 3 - address
		:: gatewayBoot = 1
		:: !agentBoot ->
			agentBoot = 1; met = false; metBoot = 0; highest = 0; seen = 0; latest = 0;
			if :: route = NOWHERE :: skip fi
		:: sent < DATAGRAMS -> send()
		:: kept[d].serial > 0 ->
			if :: from = kept[d].source :: from = STRANGER fi;
			receive()
		/* A stranger repeats a knock. The probe that it gets is one more way in which the gateway may come to send. */
		:: require(RULE(KNOCK_MOVES_NOTHING) || route == STRANGER, Misplaced)
		/* The gateway knocks, and nothing is lost. */
		:: sent < DATAGRAMS && route != address ->
			when((RULE(REPLY_TO_THE_SOURCE) -> address : route) == address, send(); from = address; receive());
			require(route == address, Stuck)
		fi;
		i = 0; d = 0; from = 0
	}
	od
}
