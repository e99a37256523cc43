/* protocol/agent/canvass.go. An API has not echoed the leader, since it is quiet or out of its reach, and the field answers both agents alike.
 * The API may stop at any time. Each step of the canvass may come at any time after the last. */

#include "../common.pml"

/* Rules. */
#define HEIR_HEARS_THEM_AGAIN 1
#define LEADER_ASKS_THEM_TOO 2

/* Situations. */
#define MAKES_WAY 1

/* Verdict: an heir takes over for an API that had stopped before it was named, or that reaches the leader too. */
byte Needless;

#define QUIET 0
#define COUNTING 1
#define NAMED 2
#define ELECTED 3

/* echoed is the stage in which the follower sent what the API last echoed, and stopped the one in which the API did so. */
byte stage, echoed, stopped = ELECTED;
bit reachesLeader, echoedLeader;

active proctype world() {
	choose(stage, 0, 1); reachesLeader = stage; stage = QUIET;
end:
	do
	:: atomic { stopped == ELECTED -> stopped = stage }
	:: atomic { stopped == ELECTED -> echoed = stage; echoedLeader = reachesLeader && stage >= COUNTING && RULE(LEADER_ASKS_THEM_TOO) }
	:: atomic { stage == QUIET -> stage = COUNTING }
	:: atomic { stage == COUNTING && echoed == COUNTING && !echoedLeader -> stage = NAMED }
	:: atomic {
		stage == NAMED && (echoed == NAMED || !RULE(HEIR_HEARS_THEM_AGAIN)) ->
		require(stopped >= NAMED && !reachesLeader, Needless); reach(MAKES_WAY, true); stage = ELECTED
	}
	od
}
