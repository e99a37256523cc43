/* protocol/agent/placements.go. A relay's node has been moved, and both copies run. An agent whose folder is old sends to the old copy.
 * Agents 1 and 2 have been reloaded. Agent 0 was away, and returns with its old folder. Any agent may restart, and any word be lost.
 * Later the deployment's folder may be restored, and copied to each machine in turn. */

#include "../common.pml"

/* Rules. */
#define OLD_FOLDER_SHUNS 1
#define SUPPORT_AFTER_TELLING 2
#define RESTART_IS_TOLD_AGAIN 3
#define COUNTS_MAY_FALL 4

/* Situations. */
#define OLD_AGENT_LEADS 1

/* The old copy gets a grant; the one copy that every folder names gets none. */
byte OldCopyMoves, LockedOut;

/* moved is each agent's own count. heard[f] is what agent 0 has of a fellow's, and acked[f] says that this fellow knows so. */
bit moved[3], heard[3], acked[3], leads, restored;

#define SHUNS ((heard[1] > moved[0] || heard[2] > moved[0]) && RULE(OLD_FOLDER_SHUNS))

#define STEPS(f) \
	:: !acked[f] -> when(moved[f] || RULE(COUNTS_MAY_FALL), heard[f] = moved[f]); if :: acked[f] = 1 :: skip fi \
	:: acked[f] || !RULE(SUPPORT_AFTER_TELLING) -> leads = 1 \
	:: acked[f] = 0 /* the fellow restarts */ \
	:: moved[f] -> restored = 1; moved[f] = 0; acked[f] = 0

active proctype world() {
	atomic { moved[1] = 1; moved[2] = 1 }
	do
	:: atomic {
		if
		STEPS(1)
		STEPS(2)
		:: heard[1] = 0; heard[2] = 0; leads = 0; when(RULE(RESTART_IS_TOLD_AGAIN), acked[1] = 0; acked[2] = 0)
		:: !restored -> moved[0] = 1
		fi;
		reach(OLD_AGENT_LEADS, leads && !moved[0] && !restored);
		require(restored || !leads || moved[0] || SHUNS, OldCopyMoves);
		require(moved[1] || moved[2] || !acked[1] || !acked[2] || !SHUNS, LockedOut)
	}
	od
}
