/* protocol/zone/countdown.go. Leaders follow one another, and a relay may have a lease from any of them. None enters a mode while it has.
 * Times are ticks from the present. An entry in flight may or may not be in the next leader's log. */

#include "../common.pml"

/* Rules. */
#define COUNTDOWN_ENDS_LEASES 1
#define PROPOSAL_ENDS_LEASES 2

/* Situations. */
#define ENTERS_ON_THE_COUNT 1

byte Unproven;

#define LEASE 3
#define UNSET (LEASE + 1)

/* The relay's lease, the leader's own bound on it, and the one that it has inherited. */
byte lease, known = LEASE, inherited = UNSET;
byte saved = UNSET, flight = UNSET;

active proctype world() {
	do
	:: atomic { DOWN(lease); DOWN(known); when(inherited != UNSET && inherited > 0, inherited--) }
	:: atomic { (saved == UNSET || !RULE(COUNTDOWN_ENDS_LEASES)) && (flight == UNSET || !RULE(PROPOSAL_ENDS_LEASES)) -> lease = LEASE; known = LEASE }
	:: atomic { flight == saved -> flight = MIN(known, inherited) }
	:: atomic { flight == saved -> flight = UNSET; inherited = UNSET }
	:: saved = flight
	:: atomic { flight = saved; known = LEASE; inherited = saved } /* an election */
	:: atomic { known == 0 || inherited == 0 -> require(lease == 0, Unproven); reach(ENTERS_ON_THE_COUNT, known > 0) }
	od
}
