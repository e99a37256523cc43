/* protocol/replica/ballot.go. A campaign lasts for any time, and needs two votes. One of the voters may restart. The recovery model
 * assumes that a vote from its last life wins no election once the window has passed. Times are ticks from the present. */

#include "../common.pml"

/* Rules. */
#define AGE_FROM_SENDING 1
#define RECENT_TOGETHER 2
#define ASK_AGAIN 3

/* Situations. */
#define WINS_A_LONG_CAMPAIGN 1

/* Verdicts: such a vote wins; both voters stand by their votes, and nothing is left to happen. */
byte ForgottenVote, Stuck;

#define WINDOW 3

/* A vote counts while it has time left. forgotten says that it is from a life that has ended. */
typedef Vote { bit there, forgotten; byte left }
Vote flying[2], held[2];
bit asked[2] = 1;
bit restarted, won;
byte wait, campaign = WINDOW;
byte n;

#define RECENT(v) (held[v].there && (held[v].left > 0 || v != n && !RULE(RECENT_TOGETHER)))

inline count() {
	held[n].there = 1; held[n].forgotten = flying[n].forgotten;
	held[n].left = (RULE(AGE_FROM_SENDING) -> flying[n].left : WINDOW);
	flying[n].there = 0;
	if
	:: RECENT(0) && RECENT(1) ->
		require(!held[0].forgotten || wait > 0, ForgottenVote);
		reach(WINS_A_LONG_CAMPAIGN, campaign == 0);
		won = 1
	:: else ->
		for (n : 0 .. 1) { when(held[0].there && held[1].there && held[n].left == 0 && RULE(ASK_AGAIN), asked[n] = 1) }
	fi;
	require(won || restarted || asked[0] || asked[1] || flying[0].there || flying[1].there, Stuck)
}

active proctype world() {
	do
	:: atomic {
		choose(n, 0, 1);
		if
		:: DOWN(wait); DOWN(campaign); for (n : 0 .. 1) { DOWN(flying[n].left); DOWN(held[n].left) }
		:: asked[n] && !flying[n].there && (n == 1 || !restarted) -> asked[n] = 0; flying[n].there = 1; flying[n].left = WINDOW
		:: flying[n].there && !won -> count()
		:: !restarted -> restarted = 1; wait = WINDOW; flying[0].forgotten = 1; held[0].forgotten = 1
		fi;
		n = 0
	}
	od
}
