/* Recovery of agents: whatever a minority of disks lose, a term has one leader, no certified
 * entry is lost, and no majority confirms a deposed leader. */

#include "../common.pml"
#include "state.pml"
#include "raft.pml"
#include "recovery.pml"
#include "symmetry.pml"

inline takePart() {
	if
	:: agent[a].term < TERMS && campaigns < CAMPAIGNS && (!LOSABLE || certified | completed) -> choose(t, agent[a].term + 1, TERMS); d_step { campaign() }
	:: d_step { agent[a].role == CANDIDATE -> become(a, FOLLOWER); skip }
	:: d_step { !WORST_CASE -> sync(a) }
	:: d_step {
		orphan.term != 0 && !HAS(orphan.refusers, a) && WOULD_VOTE(orphan.from, orphan.term, orphan.log) ->
		voteFor(orphan.from, orphan.term); orphan.votes = orphan.votes | BIT(a)
	}
	:: agent[a].role == CANDIDATE && orphan.from == a && orphan.term == agent[a].term ->
		d_step { agent[a].backers = agent[a].backers | orphan.votes; b = a; countVotes() }
	:: choose(b, 0, AGENTS - 1);
		if
		:: d_step {
			agent[b].role == CANDIDATE && WOULD_VOTE(b, agent[b].term, agent[b].log) ->
			voteFor(b, agent[b].term); back(b); countVotes()
		}
		:: d_step { !WORST_CASE && RECOVERED(b) && agent[b].term > agent[a].term -> enter(a, agent[b].term) }
		:: else
		fi
	:: choose(t, 1, ENTRIES);
		if
		:: HAS(logOf[t], t) && (t >= agent[a].term || !RULE(SIGN_IN_TERM)) && (t != AHEAD || !HAS(relay.refusers, a)) ->
			d_step { append() }
			if
			:: d_step { sign(); skip }
			:: !WORST_CASE
			fi
		:: else
		fi
	fi
}

inline ask() {
	if
	:: BLACKOUT -> d_step { for (b : 0 .. AGENTS - 1) { when(b != a, answer()) }; skip }
	:: d_step { agent[a].rebooted != 0 -> forgetAnswers(a) }
	:: !BLACKOUT ->
		if
		:: AGENTS > 3 && agent[a].answered == 0 -> agent[a].way = BY_MAJORITY
		:: skip
		fi;
		choose(b, 0, AGENTS - 1);
		d_step { when(MAY_ANSWER, answer()); when(agent[a].answered == 0, agent[a].way = BY_ALL) }
	fi;
	d_step {
		when(HEARD_ALL || HEARD_MAJORITY, adopt(); when(WORST_CASE, rejoin()))
	}
}

inline stop() {
	if
	:: MAY_LOSE_DISK -> loseDisk()
	:: !WORST_CASE || BLACKOUT || !MAY_LOSE_DISK || agent[a].log != agent[a].diskLog ->
		reach(LEADER_FORGETS_CERTIFIED, agent[a].role == LEADER && certified & agent[a].log & ~agent[a].diskLog)
	fi;
	d_step { restart(); skip }
}

inline check() {
	for (t : 1 .. TERMS) {
		require(!HAS(won, t) || (certified & (BIT(t) - 1) & ~logOf[t]) == 0, EntryLost);
		for (i : 1 .. t - 1) {
			require(!HAS(won, t) || !HAS(certified | completed, i) || EPOCH(t) != EPOCH(i), TwoContents)
		}
		when(HAS(won, t), b = t)
	}
	for (a : 0 .. AGENTS - 1) {
		n = 0;
		for (i : 0 .. AGENTS - 1) { n = n + (RECOVERED(i) && agent[i].term <= agent[a].term) }
		require(!CONFIRMATION || agent[a].role != LEADER || agent[a].term == b || n < MAJORITY, DeposedConfirmed)
	}
}

/* tidy clears what can no longer matter, so that states which differ only in it are one. */
inline tidy() {
	for (a : 0 .. AGENTS - 1) {
		when(WORST_CASE && agent[a].role == FOLLOWER || restarts == RESTARTS, sync(a));
		b = agent[a].vote;
		when(b != NOBODY && agent[b].role != CANDIDATE && (orphan.term == 0 || orphan.from != b), agent[a].vote = a)
	}
	when(restarts == RESTARTS && !REACH, lost = 0);
	completed = completed & ~certified;
	when(HAS(certified | completed, AHEAD), relay.leader = 0; relay.signers = 0; relay.refusers = 0; relay.leaderRestarted = 0);
	when(SORTED, sort());
	a = 0; b = 0; t = 0; i = 0; n = 0
}

active proctype world() {
	d_step {
		for (a : 0 .. AGENTS - 1) { agent[a].term = 1; agent[a].vote = a; sync(a) }
		win();
		tidy()
	}
	do
	:: atomic {
		if
		:: choose(a, 0, AGENTS - 1);
			if
			:: RECOVERED(a) -> takePart()
			:: agent[a].role == ASKING -> ask()
			:: d_step { agent[a].role == ADOPTED -> rejoin() }
			:: !BLACKOUT && restarts < RESTARTS -> restarts++; stop()
			fi
		:: BLACKOUT && restarts < RESTARTS -> restarts++; for (a : 0 .. AGENTS - 1) { stop() }
		fi;
		d_step { check(); tidy() }
	}
	od
}
