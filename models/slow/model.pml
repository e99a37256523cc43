/* protocol/peer/contact.go and protocol/relay/working.go. A leader wants one answer from a node whose device takes some ticks to read.
 * It asks again in each tick, under a new number, and only the answer to its newest grant will do. A few messages are lost. */

#include "../common.pml"

/* Rules. */
#define LEADER_WAITS_FOR_A_READING 1
#define REST_AFTER_A_RUN 2

/* Situations. */
#define ANSWERED_AFTER_A_LOSS 1

/* The device is read more often than the losses explain, or without a pause; the leader waits for ever. */
byte Overread, Stuck;

#define LOSSES 4
#define SLOWEST 4

/* The node reads for the grant that it has taken, and keeps a newer one waiting. */
byte takes, left, taken, waiting, readings;
/* It has had idle ticks since its last reading. inARow counts the readings that have followed another with no full rest, and streak those with none at all. */
byte idle = SLOWEST, inARow, streak;
/* The leader. */
byte number, age, lost;
bit busy, answered;

/* send does what a message's arrival does, or loses it. */
#define send(arrival) if :: arrival :: lost < LOSSES -> lost++ fi

active proctype world() {
	choose(takes, 1, SLOWEST);
	do
	:: atomic {
		!answered -> age++;
		when(!busy, number++; send(waiting = number));
		busy = 0;
		when(left == 0 && waiting != 0 && (inARow < 2 || idle >= takes || !RULE(REST_AFTER_A_RUN)),
			inARow = (idle > takes || readings == 0 -> 0 : inARow + 1); streak = (idle > 0 -> 0 : streak + 1);
			taken = waiting; waiting = 0; left = takes; readings++);
		idle = (left > 0 -> 0 : idle + 1);
		if
		:: left == 1 -> send(answered = (taken == number))
		:: else
		fi;
		DOWN(left);
		if
		:: (left > 0 || waiting != 0) && RULE(LEADER_WAITS_FOR_A_READING) -> send(busy = (MAX(taken, waiting) == number))
		:: else
		fi;
		require(readings <= 1 + lost && streak <= 2, Overread);
		require(age <= 2 * (1 + LOSSES) * SLOWEST, Stuck);
		reach(ANSWERED_AFTER_A_LOSS, answered && readings > 1)
	}
	:: answered -> break
	od
}
