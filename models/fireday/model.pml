/* A tie on a fire day: ModeFor in planning/plan, steer in protocol/zone, and protocol/switchgear/fireday.go. The model of changes of mode has the
 * relays' moves and the recall of permits, so here a zone is only its log, and its permit goes once the switch has let go of it. */

#include "../common.pml"

/* Rules. */
#define TIE_FROM_FAST_TRIP 1
#define TIE_AWAITS_ITS_BASE 2
#define TIE_KEEPS_ITS_MODE 3
#define TIE_RETURNS_TO_BASE 4
#define FOUND_TIE_KEEPS_BASE 5
#define SUPPLIER_TRIPS_ONCE 6

/* Situations. */
#define CLOSED_ON_A_FIRE_DAY 1
#define SUPPLIES_A_PLAIN_FEEDER 2

/* Verdicts: a change sets out from where the relays are not; the tie is closed on groups that do not cover it; a device recloses on a feeder that has reached its fast trip. */
byte Unproven, Uncovered, Recloses;

#define SUPPLIER 0
#define FED 1

#define NORMAL 0
#define FAST 1
#define PLAIN 2 /* the tie's mode from normal */
#define ONWARD 3 /* and from fast trip */
#define BASE(mode) ((mode) == ONWARD)

#define CLOSED 0
#define ENTERING 1
#define LEAVING 2
#define BETWEEN 4

typedef Zone {
	byte mode, phase;
	byte relays; /* the mode that they are really in, or BETWEEN */
	bit ordered, serves, away;
	bit guarded; /* it has reached fast trip with no switch to serve, and no operator has ended that */
	bit taken, permit, fromFast /* the last grant that the switch has had */
}

Zone zone[2];
#define Z zone[n]
bit asks, closed;

/* Scratch, zero between steps. */
byte n, goal;

#define BEGUN (Z.mode >= PLAIN && RULE(TIE_KEEPS_ITS_MODE))
#define FOR_THE_TIE (BEGUN -> Z.mode : (Z.mode != NORMAL && Z.ordered && RULE(TIE_FROM_FAST_TRIP) -> ONWARD : PLAIN))
#define SERVING (Z.serves && (asks || closed))

inline watch() {
	when(asks && (!Z.ordered || Z.mode == FAST && Z.phase == CLOSED), Z.serves = 1);
	when(SERVING && Z.mode == FOR_THE_TIE && Z.phase == CLOSED, Z.away = 1);
	when(!SERVING && !Z.permit, Z.away = 0);
	when(!SERVING && !Z.away && Z.mode < PLAIN, Z.serves = 0);
	when(Z.ordered && Z.mode == FAST && Z.phase == CLOSED && !Z.serves, Z.guarded = 1)
}

inline steer() {
	goal = (SERVING -> FOR_THE_TIE : Z.ordered);
	when(Z.mode == BASE(goal) && Z.phase != CLOSED && RULE(TIE_AWAITS_ITS_BASE), goal = Z.mode);
	if
	:: goal != Z.mode && Z.mode == BASE(goal) ->
		require(Z.relays == Z.mode, Unproven);
		Z.mode = goal; Z.phase = ENTERING; Z.relays = BETWEEN
	:: goal != Z.mode && Z.mode != BASE(goal) && Z.phase != LEAVING -> when(!Z.away, Z.phase = LEAVING; Z.relays = BETWEEN)
	:: goal != Z.mode && Z.mode != BASE(goal) && Z.phase == LEAVING ->
		Z.relays = BASE(Z.mode); Z.mode = BASE(Z.mode) && RULE(TIE_RETURNS_TO_BASE); Z.phase = CLOSED
	:: goal == Z.mode && Z.phase == LEAVING -> Z.phase = ENTERING
	:: goal == Z.mode && Z.phase == ENTERING -> Z.phase = CLOSED; Z.relays = Z.mode
	:: else
	fi
}

#define MATCHED (!zone[FED].fromFast || zone[SUPPLIER].fromFast || !zone[SUPPLIER].taken || !RULE(SUPPLIER_TRIPS_ONCE))
#define TRIPS_ONCE(z) (zone[z].mode == ONWARD || zone[z].relays == FAST)

inline check() {
	require(!closed || zone[FED].relays >= PLAIN && zone[FED].relays != BETWEEN && zone[SUPPLIER].relays >= PLAIN && zone[SUPPLIER].relays != BETWEEN, Uncovered);
	require(!zone[SUPPLIER].guarded || TRIPS_ONCE(SUPPLIER), Recloses);
	require(!zone[FED].guarded || TRIPS_ONCE(FED) && (!closed || TRIPS_ONCE(SUPPLIER)), Recloses);
	reach(CLOSED_ON_A_FIRE_DAY, closed && zone[FED].guarded && zone[SUPPLIER].guarded);
	reach(SUPPLIES_A_PLAIN_FEEDER, closed && zone[FED].mode == PLAIN && zone[SUPPLIER].guarded)
}

active proctype world() {
	do
	:: atomic {
		choose(n, SUPPLIER, FED);
		if
		:: Z.ordered = 1
		:: Z.ordered = 0; Z.guarded = 0
		:: asks = !asks
		:: closed = asks && zone[SUPPLIER].permit && zone[FED].permit && MATCHED
		:: true -> watch()
		:: true -> steer()
		:: Z.taken = Z.serves; Z.permit = Z.away && SERVING; Z.fromFast = Z.serves && FOR_THE_TIE == ONWARD
		/* The log is lost under a closed tie, and nobody remembers the order. */
		:: closed && Z.mode == ONWARD -> Z.ordered = RULE(FOUND_TIE_KEEPS_BASE)
		fi;
		check();
		n = 0; goal = 0
	}
	od
}
