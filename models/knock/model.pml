/* link/dial.go and link/follow.go. A metered node's address has changed, and neither of its two peers can reach it. It learns that only
 * from a probe. Each peer may be out of reach now and then, and nothing else is lost. A tick is the gap between knocks on a free link. */

#include "../common.pml"

/* Rules. */
#define FOLLOWER_PROBES 1
#define KNOCK_ON_AFTER_A_PROBE 2

/* Situations. */
#define FOUND_AFTER_AN_OUTAGE 1

/* Verdict: one peer has found the node within the last metered gap, and the other is in reach for a tick without doing so. */
byte FoundLate;

#define METERED 14

typedef Peer { bit away, found; byte gap = METERED, due, unsure }
Peer peer[2];
byte since, p;

inline probe() {
	peer[1 - p].gap = 1; peer[1 - p].due = MIN(peer[1 - p].due, 1);
	peer[1 - p].unsure = METERED * RULE(KNOCK_ON_AFTER_A_PROBE)
}

inline knock() {
	peer[p].gap = (peer[p].unsure -> 1 : MIN(2 * peer[p].gap, METERED)); peer[p].due = peer[p].gap;
	when(!peer[p].away && !peer[p].found, peer[p].found = 1; probe())
}

inline tick() {
	when((peer[0].found || peer[1].found) && since < METERED, since++);
	for (p : 0 .. 1) { DOWN(peer[p].due); DOWN(peer[p].unsure) };
	for (p : 0 .. 1) {
		reach(FOUND_AFTER_AN_OUTAGE, since == METERED - 1 && !peer[p].found && !peer[p].away);
		when(peer[p].due == 0, knock());
		require(since == 0 || since == METERED || peer[p].away || peer[p].found, FoundLate)
	}
}

active proctype world() {
	choose(peer[0].due, 1, METERED); choose(peer[1].due, 1, METERED);
	do
	:: atomic {
		choose(p, 0, 1);
		if
		:: true -> tick()
		:: peer[p].away = !peer[p].away
		:: !peer[p].away && !peer[p].found -> peer[p].found = 1; when(RULE(FOLLOWER_PROBES), probe()) /* the node has news for it */
		fi;
		p = 0
	}
	od
}
