/* Raft, and certificates. Pre-votes and timers only hold an agent back, so they are left out. */

inline sync(x) { agent[x].diskTerm = agent[x].term; agent[x].diskLog = agent[x].log }

inline become(x, next) {
	agent[x].role = next;
	agent[x].backers = 0;
	for (i : 0 .. AGENTS - 1) { agent[i].campaigns = agent[i].campaigns & ~BIT(x) }
}

inline enter(x, newTerm) {
	when(newTerm > agent[x].term, become(x, FOLLOWER); agent[x].term = newTerm; agent[x].vote = NOBODY)
}

inline back(x) { agent[x].backers = agent[x].backers | BIT(a) }

inline campaign() {
	printf("agent %d campaigns in term %d\n", a, t);
	campaigns++;
	enter(a, t);
	become(a, CANDIDATE);
	agent[a].vote = a
}

#define WOULD_VOTE(candidate, itsTerm, itsLog) (itsLog >= agent[a].log && \
	(itsTerm > agent[a].term || itsTerm == agent[a].term && (agent[a].vote == NOBODY || agent[a].vote == candidate)))

inline voteFor(candidate, itsTerm) {
	printf("agent %d votes for %d in term %d\n", a, candidate, itsTerm);
	enter(a, itsTerm); agent[a].vote = candidate; sync(a)
}

inline win() {
	t = agent[b].term;
	printf("agent %d leads term %d with log %d\n", b, t, agent[b].log);
	require(!HAS(won, t), TwoLeaders);
	won = won | BIT(t);
	reach(OLD_VOTE_COUNTS, agent[b].backers & lost);
	reach(SURVIVES_LOST_DISK, certified && HAS(wiped, b));
	n = SIZE(wiped);
	reach(WHOLE_ZONE_RETURNS, certified && restarted == EVERYONE && n == MAJORITY - 1);
	become(b, LEADER);
	when(t == AHEAD, relay.leader = BIT(b));
	when(t <= ENTRIES, agent[b].log = agent[b].log | BIT(t));
	logOf[t] = agent[b].log
}

inline countVotes() { when(SIZE(agent[b].backers) >= MAJORITY, win()) }

inline append() {
	if
	:: t >= agent[a].term -> enter(a, t); when(agent[a].role == CANDIDATE, become(a, FOLLOWER))
	:: else
	fi;
	agent[a].log = MAX(agent[a].log, logOf[t])
}

/* Any majority will do, but the leader is part of it only once its own disk has the entry. */
#define SIGNERS (agent[b].backers | (RULE(MAJORITY_SIGNS) -> 0 : BIT(b)))
#define MAY_CERTIFY (SIZE(SIGNERS) >= MAJORITY)

inline certify() {
	printf("the entry of term %d is certified\n", t);
	n = SIZE(agent[b].backers);
	reach(OLD_SIGNATURE_COUNTS, n == MAJORITY && agent[b].backers & lost);
	certified = certified | BIT(t);
	agent[b].backers = 0
}

inline complete() {
	printf("a relay completes the certificate of term %d\n", t);
	reach(COMPLETED_WITHOUT_LEADER, relay.leaderRestarted && !HAS(certified, t));
	if
	:: LOSABLE && RULE(LEADER_ACKNOWLEDGES) -> completed = completed | BIT(t)
	:: else -> certified = certified | BIT(t)
	fi
}

inline gather() {
	relay.signers = relay.signers | BIT(a);
	when(SIZE(relay.signers) >= MAJORITY && (relay.signers & relay.leader || !RULE(LEADER_SIGNS_OR_GATHERS)), complete())
}

inline sign() {
	printf("agent %d signs the entry of term %d\n", a, t);
	when(RULE(SYNC_FIRST), sync(a));
	for (b : 0 .. AGENTS - 1) {
		when(!LOSABLE && agent[b].role == LEADER && agent[b].term == t && !HAS(certified, t), back(b); when(MAY_CERTIFY, certify()))
	}
	when(t == AHEAD, gather())
}
