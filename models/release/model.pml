/* protocol/switching/release.go and zone/release.go. People have left the relays on any groups, in a zone that is in normal,
 * in FIRST, or in ONWARD. An operator releases them in any order. A grant may land at any time until its relay has answered. */

#include "../common.pml"
#include "../orders.pml"

/* Rules. */
#define PUT_BACK_IN_ORDER 1
#define BACK_BY_OWN_ORDER 2
#define STRAIGHT_OFF_ORDER 3
#define ONE_AT_A_TIME 4
#define RELEASE_IN_LOG 5
#define LAPSE_IS_A_RELEASE 6
#define LAST_READING_COUNTS 7
#define BASE_IS_ON_THE_WAY 8
#define LEAVE_RULES_NOTHING_OUT 9

/* Situations. */
#define BACK_THROUGH_NORMAL 1

/* ONWARD starts from the end of FIRST, as a tie's mode does from fast trip. The head moves to group 4, and then the middle. */
#define ONWARD 4
#define ON_ONWARD(s) ((s) == 111 -> 0 : ((s) == 411 -> 1 : ((s) == 441 -> 2 : NOWHERE)))
#define MADE(mode, s) ((mode) == ONWARD -> ON_ONWARD(s) : ON(mode, s))
#define ALL(mode) ((mode) == ONWARD -> 2 : MOVES(mode))
#define ON_ANY(s) (PROVEN(s) || ON_ONWARD(s) != NOWHERE)

/* A move takes the relays from a proven state to another; every relay is released, and yet the zone cannot get back to its mode. */
byte Misplaced, Stuck;

byte group[3], mode;
/* An island or a bypass rules FIRST out, but no other mode. */
bit ruledOut;
/* The operator of ONWARD's tie has leave to close it, and has not done so. */
bit leave;
/* grant is a group plus 1. */
byte grant[3];

/* The leader. */
byte known[3];
bit released[3], moving[3];
byte leaders = 1;
bit wentBack;

/* Scratch, zero between steps. */
byte r, to, made, other, unread, last;
bit proven;

#define ALONE (moving[0] + moving[1] + moving[2] == 0 || !RULE(ONE_AT_A_TIME) && !moving[r])

#define PLACE (mode == ONWARD && r == 2 -> FIRST : mode)
#define BY_FIRST (ON_FIRST(STATE(known)) != NOWHERE && (!ruledOut || RULE(BASE_IS_ON_THE_WAY)) && (!leave || RULE(LEAVE_RULES_NOTHING_OUT)))

/* turn sets to, as a group plus 1, if relay r may move. */
inline turn() {
	to = 0; made = MADE(mode, STATE(known));
	other = (BY_FIRST -> FIRST : (ON_SECOND(STATE(known)) != NOWHERE -> SECOND : ONWARD));
	if
	:: made != NOWHERE && RULE(PUT_BACK_IN_ORDER) -> when(made < ALL(mode) && MOVER(mode, made) == r, to = (mode == ONWARD -> ONWARD : AFTER(mode, made)) + 1)
	:: made == NOWHERE && MADE(other, STATE(known)) != NOWHERE && RULE(BACK_BY_OWN_ORDER) ->
		made = MADE(other, STATE(known));
		if
		:: mode == ONWARD && other == FIRST -> when(MOVER(FIRST, made) == r, to = AFTER(FIRST, made) + 1)
		:: else -> when(made > 0 && MOVER(other, made - 1) == r, to = (other == ONWARD -> FIRST : BEFORE(other, made - 1)) + 1; wentBack = 1)
		fi
	:: else -> when(known[r] != PLACE && RULE(STRAIGHT_OFF_ORDER), to = PLACE + 1)
	fi
}

/* turnBesideUnread is turn while a person's relay cannot be read, and so fits whichever order the leader tries. */
inline turnBesideUnread() {
	last = known[unread]; choose(known[unread], 0, ONWARD); turn(); known[unread] = last;
	if
	:: to != 0 && ON_ANY(STATE(known)) && RULE(LAST_READING_COUNTS) ->
		last = known[r]; known[r] = to - 1; when(!ON_ANY(STATE(known)), to = 0); known[r] = last
	:: else
	fi
}

inline checkProgress() {
	proven = MADE(mode, STATE(known)) == ALL(mode);
	for (r : 0 .. 2) { turn(); proven = proven || to != 0 || !released[r] || moving[r] };
	require(proven, Stuck)
}

init {
	atomic {
		if :: mode = NORMAL :: mode = FIRST :: mode = ONWARD fi;
		choose(ruledOut, 0, (mode != FIRST));
		choose(leave, 0, (mode == ONWARD && !ruledOut));
		for (r : 0 .. 2) { choose(group[r], 0, ONWARD); known[r] = group[r] };
		r = 0
	}
	do
	:: atomic {
		choose(r, 0, 2);
		if
		:: !released[r] -> grant[r] = 0; known[r] = group[r]; released[r] = 1 /* only a relay that has answered this leader */
		:: !released[r] && group[r] == 0 && !RULE(LAPSE_IS_A_RELEASE) -> grant[r] = PLACE + 1 /* its node goes on from a lease that has ended */
		:: released[r] && ALONE -> turn(); when(to != 0, grant[r] = to; moving[r] = 1)
		:: released[r] && ALONE ->
			choose(unread, 0, 2); when(!released[unread], turnBesideUnread());
			when(to != 0, grant[r] = to; moving[r] = 1)
		:: grant[r] != 0 ->
			proven = ON_ANY(STATE(group)) && (!ruledOut || RULE(BASE_IS_ON_THE_WAY)); /* or there is no order to keep to */
			group[r] = grant[r] - 1; grant[r] = 0;
			proven = !proven || ON_ANY(STATE(group)); require(proven, Misplaced);
			reach(BACK_THROUGH_NORMAL, wentBack && STATE(group) == 111)
		:: moving[r] -> grant[r] = 0; known[r] = group[r]; moving[r] = 0 /* it answers, having moved or not */
		:: leaders == 1 ->
			leaders++;
			for (r : 0 .. 2) { released[r] = released[r] && RULE(RELEASE_IN_LOG); moving[r] = released[r] }
		:: else
		fi;
		checkProgress();
		r = 0; to = 0; made = 0; other = 0; unread = 0; last = 0; proven = 0
	}
	od
}
