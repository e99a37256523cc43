/* A direct crossing: protocol/zone/crossing.go. The short mode moves the tail and then the head. The long one does the same,
 * and then moves each again. Only a relay that has made no move recloses. Any write may be ignored, and the tail may fall silent for good. */

#include "../common.pml"

#ifndef TERMS
#define TERMS 1 /* with 2, a second leader is elected while the first one's grants are on their way */
#endif

/* Rules. */
#define ONWARD_WITHOUT_LEAVING 1
#define HALT_AT_THE_SHORTER 2
#define OVER_WITH_NONE_BEYOND 3
#define BACK_WITH_NONE_SHORT 4

/* Situations. */
#define CROSSES_BACK 1
#define SUCCESSOR_CROSSES 2

/* Verdicts: the relays are off the order that the log names; one recloses though a fast trip was reached and is still ordered;
 * once nothing is left to happen, they are not in the mode that is ordered. */
byte Unproven, Recloses, Stuck;

#define HEAD 0
#define TAIL 1

/* A mode's number is also the step on which it has each relay. */
#define NORMAL 0
#define SHORT 1
#define LONG 2

#define CLOSED 0
#define ENTERING 1
#define LEAVING 2

/* A grant only asks, or is a move. */
#define ASK 1
#define MOVE(from, to) (2 + 3 * (from) + (to))

/* Each leader's last grant to each relay. */
byte grant[2 * TERMS];
#define GRANT grant[2 * term + n]

/* The newest leader. sure and told are a step plus 1, or 0. dealt says that the node has dealt with its last grant. */
byte term, mode, phase, least[2], most[2], sure[2], told[2];
bit dealt[2];

byte place[2], follows[2], ordered;
bit silent, guarded;

/* Scratch, zero between steps. */
byte n, what, i;

#define NONE_BEYOND (most[HEAD] <= SHORT && most[TAIL] <= SHORT)
#define NONE_SHORT (least[HEAD] >= SHORT && least[TAIL] >= SHORT)
#define GOES_ON (mode == SHORT && ordered == LONG)
#define GOES_BACK (mode == LONG && ordered == SHORT)
#define AT (sure[n] - 1)
#define HALTED (mode == LONG && ordered != NORMAL && least[n] == SHORT && most[n] == SHORT && RULE(HALT_AT_THE_SHORTER))

inline send(content) { GRANT = content; dealt[n] = 0; told[n] = 0 }

inline turnToRelay() {
	if
	:: sure[n] && phase == ENTERING && AT < mode && least[n] == AT && least[1 - n] >= AT + (n == HEAD) ->
		send(MOVE(AT, AT + 1)); most[n] = AT + 1
	:: sure[n] > 1 && phase == LEAVING && !HALTED && most[n] == AT && most[1 - n] <= AT - (n == TAIL) ->
		send(MOVE(AT, AT - 1)); least[n] = AT - 1
	:: else -> send(ASK)
	fi
}

inline take(sender, obeys) {
	what = grant[2 * sender + n]; grant[2 * sender + n] = 0;
	if
	:: what != 0 && follows[n] <= sender && (n == HEAD || !silent) ->
		follows[n] = sender; dealt[n] = (sender == term);
		when(obeys && what > ASK && (what - 2) / 3 == place[n], place[n] = (what - 2) % 3)
	:: else
	fi;
	require(place[HEAD] <= place[TAIL] && place[TAIL] <= place[HEAD] + 1 && place[TAIL] <= mode, Unproven);
	require(!guarded || place[HEAD] != NORMAL, Recloses)
}

inline answer() { when(dealt[n] && (n == HEAD || !silent), told[n] = place[n] + 1) }

inline hear() { when(told[n], sure[n] = told[n]; least[n] = AT; most[n] = AT; told[n] = 0) }

/* unhindered stands for all else that a change of order waits for: readings, leases and people. */
inline steer(unhindered) {
	what = (GOES_ON && RULE(ONWARD_WITHOUT_LEAVING) || GOES_BACK && !NONE_SHORT && RULE(BACK_WITH_NONE_SHORT) -> mode : ordered);
	if
	:: unhindered && (GOES_ON || GOES_BACK && (NONE_BEYOND || !RULE(OVER_WITH_NONE_BEYOND))) ->
		reach(CROSSES_BACK, guarded && phase == LEAVING);
		reach(SUCCESSOR_CROSSES, guarded && phase == LEAVING && term == 1);
		mode = ordered; phase = ENTERING
	:: else ->
		if
		:: mode == NORMAL && what != NORMAL -> mode = what; phase = ENTERING
		:: mode != NORMAL && what != mode && phase != LEAVING -> phase = LEAVING
		:: what == mode && phase == LEAVING -> phase = ENTERING
		:: what == mode && phase == ENTERING && least[HEAD] == mode && least[TAIL] == mode -> phase = CLOSED; guarded = 1
		:: what != mode && phase == LEAVING && most[HEAD] == NORMAL && most[TAIL] == NORMAL -> mode = NORMAL; phase = CLOSED
		:: else
		fi
	fi
}

inline elect() {
	term++;
	for (n : HEAD .. TAIL) { least[n] = (phase == CLOSED) * mode; most[n] = mode; sure[n] = 0; told[n] = 0; dealt[n] = 0 }
}

/* The newest leader does all that it can, and nothing is lost or ignored. Even one that is hindered stops the reclosing. */
inline settle(freely) {
	for (i : 1 .. 11) {
		steer(freely);
		for (n : HEAD .. TAIL) { turnToRelay(); take(term, true); answer(); hear() }
	};
	require(silent || ordered == NORMAL || place[HEAD] != NORMAL, Recloses);
	require(silent || !freely || place[HEAD] == ordered && place[TAIL] == ordered, Stuck)
}

active proctype world() {
	do
	:: atomic {
		choose(n, HEAD, TAIL);
		if
		:: true -> send(ASK)
		:: true -> turnToRelay()
		:: true -> take(term, true)
		:: true -> take(term, false)
		:: term == 1 -> take(0, true)
		:: true -> answer()
		:: true -> hear()
		:: choose(ordered, NORMAL, LONG); guarded = guarded && ordered != NORMAL
		:: silent = 1
		:: true -> steer(n == HEAD)
		:: n == HEAD -> settle(true)
		:: n == TAIL -> settle(false)
		:: term + 1 < TERMS -> elect()
		fi;
		n = 0; what = 0; i = 0
	}
	od
}
