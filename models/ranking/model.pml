/* protocol/agent/tally.go and canvass.go. Each of three agents reaches the relays, the APIs and the sites, or does not. The links stay as they are. */

#include "../common.pml"

/* Rules. */
#define RELAYS_THEN_APIS_THEN_SITES 1

/* Situations. */
#define GIVES_UP_THE_SITES 1

/* Useless: a leader that can carry out no order stays, though a follower could. Swings: an agent that has made way leads again. */
byte Useless, Swings;

#define RELAYS 4
#define APIS 2
#define SITES 1
#define FIELD (RELAYS | SITES)

byte links[3], leader;
bit hasLed[3];

#define SERVES(a) ((links[a] & (RELAYS | APIS)) == (RELAYS | APIS))
#define HAS_MORE(a, b, kinds) ((links[a] & ~links[b] & (kinds)) != 0)
/* Without the rule, a follower must be no worse in either part of the field. */
#define OUTDOES(a) (RULE(RELAYS_THEN_APIS_THEN_SITES) -> links[a] > links[leader] : (!HAS_MORE(leader, a, FIELD) && HAS_MORE(a, leader, FIELD | APIS)))

inline makeWay(heir) {
	reach(GIVES_UP_THE_SITES, HAS_MORE(leader, heir, SITES));
	hasLed[leader] = 1;
	leader = heir;
	require(!hasLed[heir], Swings)
}

active proctype world() {
	byte a, drawn;
	atomic { for (a : 0 .. 2) { select (drawn : 0 .. 7); links[a] = drawn } };
	do
	:: atomic { OUTDOES(0) -> makeWay(0) }
	:: atomic { OUTDOES(1) -> makeWay(1) }
	:: atomic { OUTDOES(2) -> makeWay(2) }
	:: else -> break
	od;
	require(SERVES(leader) || !(SERVES(0) || SERVES(1) || SERVES(2)), Useless)
}
