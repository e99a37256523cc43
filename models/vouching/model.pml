/* protocol/zone/witnesses.go, protocol/zone/calls.go and protocol/relay/witness.go: standbys and old disks together.
 *
 * A crew holds a feeder whose relay has two nodes. Either may be out of reach at any time, and the stint may change hands.
 * After a blackout the agents start from disks that lack the hold. They go on once any witness has answered, and may then give
 * the relay to any node that has. Only one machine comes back late. The restore model has the rest of a recovery. */

#include "../common.pml"

/* Rules. */
#define SPARE_STORES_THE_EPOCH 1
#define ANSWER_AWAITS_THE_SPARE 2
#define API_STANDS_IN_FOR_A_SPARE 3

/* Situations. */
#define ONLY_THE_SPARE_TELLS 1
#define ONLY_THE_API_TELLS 2

/* A feeder recloses though its hold was answered. */
byte Recloses;

#define API 2

/* told is set at a witness that has the hold's epoch in memory, and stored once its disk has it. */
bit server, placed, confirmed, away[2], told[2], stored[3];
byte late;

#define SPARE (1 - server)
#define TELLS(i) (late != i && stored[i])

#define STEPS(i) \
	:: away[i] = !away[i] \
	:: placed && !away[i] && (server == i || RULE(SPARE_STORES_THE_EPOCH)) -> told[i] = 1 \
	:: told[i] -> stored[i] = 1 \
	:: told[i] = 0 /* it restarts */

active proctype world() {
	do
	:: atomic {
		if
		:: placed = 1
		:: server = SPARE
		STEPS(0)
		STEPS(1)
		:: stored[server] && (stored[SPARE] || !RULE(ANSWER_AWAITS_THE_SPARE) || !RULE(SPARE_STORES_THE_EPOCH)) -> confirmed = 1
		:: stored[server] && away[SPARE] -> stored[API] = RULE(API_STANDS_IN_FOR_A_SPARE); confirmed = 1
		fi
	}
	:: confirmed -> break
	od;
	atomic {
		choose(late, 0, API);
		reach(ONLY_THE_SPARE_TELLS, TELLS(SPARE) && !TELLS(server) && !TELLS(API));
		reach(ONLY_THE_API_TELLS, TELLS(API) && !TELLS(0) && !TELLS(1));
		require(TELLS(0) || TELLS(1) || TELLS(API), Recloses)
	}
}
