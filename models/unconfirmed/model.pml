/* protocol/replica/vouch.go and protocol/zone/unconfirmed.go. Two relays have two nodes each, and there are two APIs. A hold is answered once both
 * nodes of a relay have stored its epoch, or one API has. If an API has, so has a node of any relay that had one in reach. Every node then loses
 * power, the agents start from disks that may lack the hold, and the witnesses return in any order, or never. */

#include "../common.pml"

/* Rules. */
#define UNCONFIRMED_LOG_IS_HELD 1
#define EVERY_RELAY_CONFIRMS 2
#define EVERY_API_CONFIRMS 3
#define HOLD_OUTLASTS_ITS_LEADER 4
#define OUTDATED_LOG_STAYS_HELD 5

/* Situations. */
#define RECLOSES_BESIDE_A_DEAD_SERVER 1

/* A relay recloses though the disks have lost a hold. */
byte Undone;

/* These are sets of witnesses. */
#define FIRST 3
#define SECOND 12
#define NODES 15
#define APIS 48
byte stored, heard;
bit old, held, outdated;

#define ALL(set, of) (((set) & (of)) == (of))
#define BOTH_NODES (RULE(EVERY_RELAY_CONFIRMS) -> ALL(heard, NODES) : ALL(heard, FIRST) || ALL(heard, SECOND))
#define THE_APIS (RULE(EVERY_API_CONFIRMS) -> ALL(heard, APIS) : (heard & APIS) != 0)
#define ENOUGH (BOTH_NODES || THE_APIS && (heard & FIRST) && (heard & SECOND))

byte w;

active proctype world() {
	atomic {
		choose(old, 0, 1);
		choose(stored, 0, (NODES | APIS));
		when(!old, stored = 0)
	}
end:
	/* A hold that only an API has stored was answered with every relay unconfirmed. */
	!old || ALL(stored, FIRST) || ALL(stored, SECOND) || (stored & APIS) && (stored & NODES);
	held = RULE(UNCONFIRMED_LOG_IS_HELD);
	do
	:: atomic {
		if
		:: choose(w, 0, 5); heard = heard | 1 << w; when(HAS(stored, w), outdated = 1; heard = NODES | APIS); w = 0 /* it asks no more of an old log */
		:: ENOUGH && (!outdated || !RULE(OUTDATED_LOG_STAYS_HELD)) -> held = 0
		:: !outdated -> heard = 0; held = held && RULE(HOLD_OUTLASTS_ITS_LEADER) /* an election */
		:: !held -> require(!old, Undone); reach(RECLOSES_BESIDE_A_DEAD_SERVER, !ALL(heard, NODES) && ALL(heard, APIS))
		fi
	}
	od
}
