/* protocol/switching/find.go and zone/discover.go. A log is lost with the relays on any groups, and a tie that needs SECOND open or
 * closed. Until the zone knows its mode, people move relays and the tie. Late grants and permits are in the modes model. */

#include "../common.pml"
#include "../orders.pml"

/* Rules. */
#define STAY_UNLESS_STATED 1
#define STATED_NEEDS_ORDER 2
#define STAY_UNDER_SWITCH 3
#define STATEMENT_LAPSES 4

/* Situations. */
#define STATED_AGAIN 1

/* A relay moves that no operator's word stands for; a move ends in no proven state; one leads away from a closed tie's mode. */
byte Unasked, Unproven, Uncovered;

#define NONE 3

byte group[3];
bit closed;
/* What the operator takes to stand, and whether they have been refused. */
bit asked, refused;

/* The log. order is NONE while the mode is unknown. */
byte stated = NONE, order = NONE, goal;

/* Scratch, zero between steps. */
byte r, m, made;

#define AGAINST(mode) (closed && (mode) != SECOND && RULE(STAY_UNDER_SWITCH))
#define LIES(mode) (ON(mode, STATE(group)) != NOWHERE)
#define IN(mode) (ON(mode, STATE(group)) == MOVES(mode) && !AGAINST(mode))

inline discover() {
	choose(m, NORMAL, SECOND);
	if
	:: stated == NONE && IN(m) -> order = m; goal = m
	:: stated == NONE && LIES(m) && !RULE(STAY_UNLESS_STATED) -> order = m; goal = (closed -> SECOND : NORMAL)
	:: stated != NONE && !AGAINST(stated) && (LIES(m) || !RULE(STATED_NEEDS_ORDER)) && (STATE(group) == 0 || !AGAINST(m)) ->
		order = m; goal = stated
	:: stated != NONE && (AGAINST(stated) || !PROVEN(STATE(group)) || closed && !LIES(SECOND)) ->
		asked = 0; refused = 1; when(RULE(STATEMENT_LAPSES), stated = NONE)
	:: else
	fi
}

/* move makes the next of the change. Off its order, that is any that the leader takes to be due. */
inline move() {
	made = ON(order, STATE(group));
	when(made == NOWHERE && order != NORMAL, choose(made, 0, MOVES(order) - 1));
	if
	:: order != goal && made == 0 -> order = goal
	:: order != NORMAL && (order != goal && made > 0 || order == goal && made < MOVES(order)) ->
		if
		:: order == goal -> group[MOVER(order, made)] = AFTER(order, made)
		:: else -> group[MOVER(order, made - 1)] = BEFORE(order, made - 1)
		fi;
		require(asked, Unasked);
		require(PROVEN(STATE(group)), Unproven);
		require(!closed || order == SECOND && goal == SECOND, Uncovered);
		reach(STATED_AGAIN, refused && STATE(group) == 111)
	:: else
	fi
}

init {
	do
	:: atomic {
		if
		:: order == NONE -> choose(r, 0, 2); choose(group[r], 0, 3)
		:: order == NONE -> closed = !closed
		:: order == NONE -> choose(stated, NORMAL, SECOND); asked = 1
		:: order == NONE -> discover()
		:: order != NONE -> move()
		fi;
		r = 0; m = 0; made = 0
	}
	od
}
