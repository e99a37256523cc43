/* protocol/replica/recovery.go. An answer is read at one instant: one that travels slowly
 * differs only in that the asker concludes later, which it may always do. */

inline forgetAnswers(x) {
	agent[x].answered = 0; agent[x].way = BY_ALL; agent[x].rebooted = 0;
	agent[x].bestTerm = 0; agent[x].bestLog = 0; agent[x].leaderTerm = 0
}

inline restart() {
	printf("agent %d restarts with term %d and log %d on disk\n", a, agent[a].diskTerm, agent[a].diskLog);
	when(REACH, restarted = restarted | BIT(a));
	if
	:: ORPHANS && agent[a].role == CANDIDATE ->
		orphan.from = a; orphan.term = agent[a].term; orphan.log = agent[a].log; orphan.votes = 0; orphan.refusers = BIT(a)
	:: else
	fi;
	/* A vote sent before the campaign that receives it began is dropped. */
	when(RULE(FRESH_VOTES), orphan.votes = orphan.votes & ~BIT(a));
	when(orphan.term != 0, orphan.refusers = orphan.refusers | BIT(a));
	when(HAS(relay.leader, a), relay.leaderRestarted = 1);
	when(relay.leaderRestarted, relay.refusers = relay.refusers | BIT(a));
	become(a, (RULE(RECOVER_AT_START) -> ASKING : FOLLOWER));
	forgetAnswers(a);
	agent[a].term = agent[a].diskTerm; agent[a].log = agent[a].diskLog; agent[a].vote = a; agent[a].campaigns = 0;
	for (i : 0 .. AGENTS - 1) {
		when(agent[i].role == CANDIDATE && AGENTS > 3, agent[a].campaigns = agent[a].campaigns | BIT(i));
		when(agent[i].answered != 0 && RULE(ONE_CUT), agent[i].rebooted = agent[i].rebooted | BIT(a))
	}
}

#define MAY_LOSE_DISK (SIZE(lost | BIT(a)) < MAJORITY || !RULE(MINORITY_LOST))

/* loseDisk leaves any earlier term and log, down to those of an empty disk. */
inline loseDisk() {
	lost = lost | BIT(a);
	when(REACH, wiped = wiped | BIT(a));
	choose(t, 1, (WORST_CASE -> 1 : agent[a].diskTerm));
	agent[a].diskTerm = t;
	choose(n, 0, (WORST_CASE -> 0 : t));
	agent[a].diskLog = (logOf[n] <= agent[a].diskLog -> logOf[n] : 0)
}

/* The window has passed only once each campaign that was open at the start has ended. */
#define WAITED (agent[a].campaigns == 0 || !RULE(CAMPAIGN_WINDOW) || !RULE(LEADER_AND_WINDOW))

#define COUNTS (WAITED && (RECOVERED(b) || !RULE(RECOVERED_MAJORITY)))

/* Meeting a new boot voids every answer that was sent before, so the asker must start again. */
#define MAY_ANSWER (b != a && !HAS(agent[a].answered | agent[a].rebooted, b) && (agent[a].way == BY_ALL || COUNTS))

/* A leader may gather a certificate for an entry that only its memory has. */
#define SHOWN (RULE(ANSWER_FROM_MEMORY) -> agent[b].log : agent[b].diskLog)

inline answer() {
	printf("agent %d answers %d: term %d, log %d\n", b, a, agent[b].term, agent[b].log);
	agent[a].answered = agent[a].answered | BIT(b);
	agent[a].bestTerm = MAX(agent[a].bestTerm, agent[b].term);
	agent[a].bestLog = MAX(agent[a].bestLog, MAX(agent[a].log, SHOWN));
	when(agent[a].way == BY_MAJORITY && agent[b].role == LEADER, agent[a].leaderTerm = MAX(agent[a].leaderTerm, agent[b].term));
	/* Each has met the other's boot, so the link drops what an earlier one sent. */
	when(orphan.term != 0 && orphan.from == a, orphan.refusers = orphan.refusers | BIT(b));
	when(HAS(relay.leader, a) && RULE(DROP_OLD_BOOT), relay.refusers = relay.refusers | BIT(b));
	when(orphan.from == b, orphan.votes = orphan.votes & ~BIT(a));
	when(orphan.from == a && !RECOVERED(b), orphan.votes = orphan.votes & ~BIT(b))
}

#define HEARD_ALL (agent[a].way == BY_ALL && SIZE(agent[a].answered) >= AGENTS - 1 - !RULE(ALL_THE_OTHERS))
#define HEARD_MAJORITY (agent[a].way == BY_MAJORITY && SIZE(agent[a].answered) >= MAJORITY && \
	(agent[a].leaderTerm == agent[a].bestTerm || !RULE(LEADER_ANSWERS) || !RULE(LEADER_AND_WINDOW)))

inline adopt() {
	reach(RECOVERS_WITH_ONE_SILENT, agent[a].way == BY_MAJORITY && certified & agent[a].bestLog & ~agent[a].log);
	when(RULE(ADOPT_TERM), agent[a].term = MAX(agent[a].term, agent[a].bestTerm));
	when(RULE(ADOPT_LOG), agent[a].log = agent[a].bestLog);
	agent[a].vote = (RULE(NO_VOTE_IN_TERM) -> a : NOBODY);
	printf("agent %d recovers term %d and log %d\n", a, agent[a].term, agent[a].log);
	agent[a].role = ADOPTED; agent[a].campaigns = 0;
	forgetAnswers(a)
}

inline rejoin() { sync(a); agent[a].role = FOLLOWER; lost = lost & ~BIT(a) }
