/* Unled in protocol/replica/dates.go, and the vacancy in protocol/zone/stints.go. Timers count ticks down.
 *
 * A zone's log is lost, one agent after another, and a new one is begun. The old log's leader gives the longest rights for as long
 * as a majority has that log. So may a leader of the new log that knows of no standby, once its first epoch is committed.
 * A leader that knows of one must wait those out, for a node that is silent. Left out: restarts after the beginning, which count as an epoch. */

#include "../common.pml"

#define LONGEST 2
#define AGENTS 3
#define TERMS 2

/* Rules. */
#define UNLED_AT_EVERY_VOTER 1
#define OLD_LOG_COUNTS_UNTIL_THE_BEGINNING 2
#define AN_EPOCH_ENDS_THE_PROOF 3

/* Situations. */
#define NEW_LOG_NEED_NOT_WAIT 1

/* A first stint begins while a silent node may write. */
byte TwoWriters;

/* Each agent has the old log, none, the new one, or an epoch of that too. left is a whole right, less the time for which it has had none. */
#define OLD 0
#define NONE 1
#define NEW 2
#define EPOCH 3
byte has[AGENTS], left[AGENTS];

byte term, right, over;
bit committed, waited;

/* Scratch, zero between steps. */
byte a, b;

#define COUNT(kind) ((has[0] == kind) + (has[1] == kind) + (has[2] == kind))
#define TOLD(i) (has[i] == EPOCH && RULE(AN_EPOCH_ENDS_THE_PROOF) -> LONGEST : left[i])

inline promise(i) {
	when(has[i] == OLD && RULE(OLD_LOG_COUNTS_UNTIL_THE_BEGINNING), left[i] = LONGEST);
	has[i] = NEW
}

inline twoAgents() { choose(a, 0, AGENTS - 1); choose(b, 1, AGENTS - 1); b = (a + b) % AGENTS }

active proctype world() {
	do
	:: atomic {
		if
		:: DOWN(right); DOWN(over); DOWN(left[0]); DOWN(left[1]); DOWN(left[2]); waited = 1
		:: COUNT(OLD) > AGENTS / 2 || committed -> right = LONGEST; over = LONGEST
		:: COUNT(OLD) > 0 -> choose(a, 0, AGENTS - 1); when(has[a] == OLD, has[a] = NONE; left[a] = LONGEST)
		:: COUNT(NONE) > AGENTS / 2 -> promise(0); promise(1); promise(2)
		:: has[0] >= NEW && term < TERMS ->
			twoAgents(); term++; committed = 0; waited = 0;
			over = (RULE(UNLED_AT_EVERY_VOTER) -> MAX(TOLD(a), TOLD(b)) : TOLD(a))
		:: term > 0 && !committed -> twoAgents(); has[a] = EPOCH; has[b] = EPOCH; committed = 1
		:: committed && !over -> require(right == 0, TwoWriters); reach(NEW_LOG_NEED_NOT_WAIT, !waited)
		fi;
		a = 0; b = 0
	}
	od
}
