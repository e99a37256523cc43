/* protocol/peer/contact.go and protocol/relay/working.go. A leader wants one answer from a node whose device takes some ticks to read.
 * It asks again in each tick, under a new number, and only the answer to its newest grant will do. A few messages are lost. */

#include "../common.pml"

/* Rules. */
#define LEADER_WAITS_FOR_A_READING 1

/* Situations. */
#define ANSWERED_AFTER_A_LOSS 1

/* The device is read more often than the losses explain; the leader waits for ever. */
byte Overread, Stuck;

#define LOSSES 2
#define SLOWEST 4

/* The node reads for the grant that it has taken, and keeps a newer one waiting. */
byte takes, left, taken, waiting, readings;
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
		when(left == 0 && waiting != 0, taken = waiting; waiting = 0; left = takes; readings++);
		if
		:: left == 1 -> send(answered = (taken == number))
		:: else
		fi;
		DOWN(left);
		if
		:: (left > 0 || waiting != 0) && RULE(LEADER_WAITS_FOR_A_READING) -> send(busy = (MAX(taken, waiting) == number))
		:: else
		fi;
		require(readings <= 1 + lost, Overread);
		require(age <= (1 + LOSSES) * SLOWEST, Stuck);
		reach(ANSWERED_AFTER_A_LOSS, answered && readings > 1)
	}
	:: answered -> break
	od
}
