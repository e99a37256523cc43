/* protocol/switching/find.go and zone/discover.go. A log is lost with the relays on any groups, and a tie that needs SECOND open or
 * closed. Until the zone knows its mode, people move relays and the tie. Late grants and permits are in the modes model.
 * The head has a side step in FIRST, which to every order is the same as normal's group. */

#include "../common.pml"
#include "../orders.pml"

/* Rules. */
#define STAY_UNLESS_STATED 1
#define STATED_NEEDS_ORDER 2
#define STAY_UNDER_SWITCH 3
#define STATEMENT_LAPSES 4
#define ASIDE_IS_NOT_NORMAL 5

/* Situations. */
#define STATED_AGAIN 1
#define BACK_FROM_ASIDE 2

/* A relay moves that no operator's word stands for; a move ends in no proven state; one leads away from a closed tie's mode;
 * the zone is done, and a relay is still on its side step. */
byte Unasked, Unproven, Uncovered, Stranded;

#define NONE 3

byte group[3];
bit closed, aside;
/* What the operator takes to stand, and whether they have been refused. */
bit asked, refused;

/* The log. order is NONE while the mode is unknown. */
byte stated = NONE, order = NONE, goal;

/* Scratch, zero between steps. */
byte r, m, made;

#define AGAINST(mode) (closed && (mode) != SECOND && RULE(STAY_UNDER_SWITCH))
#define OFF_PATH(mode) (aside && (mode) != FIRST && RULE(ASIDE_IS_NOT_NORMAL))
#define LIES(mode) (ON(mode, STATE(group)) != NOWHERE && !OFF_PATH(mode))
#define IN(mode) (ON(mode, STATE(group)) == MOVES(mode) && LIES(mode) && !AGAINST(mode))

inline discover() {
	choose(m, NORMAL, SECOND);
	if
	:: stated == NONE && IN(m) -> order = m; goal = m
	:: stated == NONE && LIES(m) && !RULE(STAY_UNLESS_STATED) -> order = m; goal = (closed -> SECOND : NORMAL)
	:: stated != NONE && !AGAINST(stated) && (LIES(m) || !RULE(STATED_NEEDS_ORDER)) && (LIES(NORMAL) || !AGAINST(m)) ->
		order = m; goal = stated
	:: stated != NONE && (AGAINST(stated) || !(LIES(FIRST) || LIES(SECOND)) || closed && !LIES(SECOND)) ->
		asked = 0; refused = 1; when(RULE(STATEMENT_LAPSES), stated = NONE)
	:: else
	fi
}

/* move makes the next of the change. Off its order, that is any that the leader takes to be due. */
inline move() {
	made = ON(order, STATE(group));
	when(made == NOWHERE && order != NORMAL, choose(made, 0, MOVES(order) - 1));
	if
	:: order == FIRST && goal != FIRST && aside -> aside = 0; require(asked, Unasked); require(!closed, Uncovered); reach(BACK_FROM_ASIDE, true)
	:: order != goal && made == 0 && (order != FIRST || !aside) -> order = goal
	:: order != NORMAL && (order != goal && made > 0 || order == goal && made < MOVES(order)) ->
		if
		:: order == goal -> group[MOVER(order, made)] = AFTER(order, made)
		:: else -> group[MOVER(order, made - 1)] = BEFORE(order, made - 1)
		fi;
		aside = aside && group[0] == 0;
		require(asked, Unasked);
		require(PROVEN(STATE(group)), Unproven);
		require(!closed || order == SECOND && goal == SECOND, Uncovered);
		reach(STATED_AGAIN, refused && STATE(group) == 111)
	:: else -> require(!aside, Stranded)
	fi
}

init {
	do
	:: atomic {
		if
		:: order == NONE -> choose(r, 0, 2); choose(group[r], 0, 3); aside = aside && r != 0
		:: order == NONE -> group[0] = 0; aside = 1
		:: order == NONE -> closed = !closed
		:: order == NONE -> choose(stated, NORMAL, SECOND); asked = 1
		:: order == NONE -> discover()
		:: order != NONE -> move()
		fi;
		r = 0; m = 0; made = 0
	}
	od
}
