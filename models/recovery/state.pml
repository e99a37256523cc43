/* Bounds, rules and state of the recovery model. */

#ifndef AGENTS
#define AGENTS 3
#endif
#ifndef TERMS
#define TERMS 3 /* agent 0 starts as the leader of term 1 */
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef BLACKOUT
#define BLACKOUT 0 /* 1: a restart stops every agent, and each then hears all the others at once */
#endif
/* 1 leaves out the steps that only make an agent know more or a leader count less: hearing of
 * a term, an entry that is not signed at once, and a restart that loses less of a disk than it
 * may. Only a candidate or a leader is then ahead of its disk. */
#ifndef WORST_CASE
#define WORST_CASE 0
#endif
#ifndef ENTRIES
#define ENTRIES TERMS /* the last term whose leader writes an entry */
#endif
#ifndef CONFIRMATION
#define CONFIRMATION 1 /* 0: look past a deposed leader's confirmation, for worse */
#endif
#ifndef ORPHANS
#define ORPHANS 0 /* 1: a candidate's request outlives its restart */
#endif
#ifndef AHEAD
#define AHEAD 0 /* the term, if any, whose signatures a relay gathers too */
#endif
/* With 1 only a relay gathers, so the entry may be lost. Nobody campaigns until the relay has its certificate. */
#ifndef LOSABLE
#define LOSABLE 0
#endif

/* Rules. */
#define RECOVER_AT_START 1
#define ALL_THE_OTHERS 2
#define ONE_CUT 3
#define RECOVERED_MAJORITY 4
#define LEADER_ANSWERS 5
#define CAMPAIGN_WINDOW 6
#define LEADER_AND_WINDOW 7 /* both at once: a bare recovered majority */
#define ADOPT_LOG 8
#define ADOPT_TERM 9
#define NO_VOTE_IN_TERM 10
#define FRESH_VOTES 11
#define SYNC_FIRST 12
#define SIGN_IN_TERM 13
#define MINORITY_LOST 14 /* an assumption */
#define DROP_OLD_BOOT 15
#define MAJORITY_SIGNS 16
#define LEADER_SIGNS_OR_GATHERS 17
#define LEADER_GATHERS_FIRST 18
#define LEADER_ACKNOWLEDGES 19
#define ANSWER_FROM_MEMORY 20
#define OVERTAKE_AMONG_THREE 21

/* Situations. */
#define SURVIVES_LOST_DISK 1
#define RECOVERS_WITH_ONE_SILENT 2
#define WHOLE_ZONE_RETURNS 3
#define OLD_VOTE_COUNTS 4
#define OLD_SIGNATURE_COUNTS 5
#define COMPLETED_WITHOUT_LEADER 6
#define LEADER_FORGETS_CERTIFIED 7

/* Verdicts: two leaders in one term, a leader without a certified entry, a leader that would use
 * an epoch again, and a majority that would confirm a leader after its successor's election. */
byte TwoLeaders, EntryLost, TwoContents, DeposedConfirmed;

#define MAJORITY (AGENTS / 2 + 1)
#define BIT(n) (1 << (n))
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define EVERYONE (BIT(AGENTS) - 1)
#define NOBODY AGENTS

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define ASKING 3
#define ADOPTED 4 /* and is writing the result */
#define BY_ALL 0
#define BY_MAJORITY 1
#define RECOVERED(a) (agent[a].role <= LEADER)

/* Each leader writes one entry, so a log is a set of terms, and the greater number is the
 * more up to date. */
typedef Agent {
	byte role, term, vote, log, diskTerm, diskLog;
	/* The votes of a candidate, or the signatures of a leader. Once given they can be counted
	 * at any time, whatever has become of the giver: they may have been in flight. */
	byte backers;
	/* While it asks: which way it will end, who has answered, and the best so far. */
	byte way, answered, bestTerm, bestLog, leaderTerm;
	byte rebooted; /* who has restarted since the first answer */
	byte campaigns /* who has been a candidate ever since this one started */
}

Agent agent[AGENTS];
byte lost; /* whose disk is empty or old, and has not been made good */
byte logOf[TERMS + 1]; /* what each term's leader sends, which can arrive at any later time */
/* Sets of terms. A certified entry must never be lost. A completed one is LOSABLE. */
byte won, certified, completed;

/* An epoch is its entry's index. A term begins with an empty entry, but term 1 is past that: its
 * leader has gathered a certificate already. Its entry may have overtaken another, which like an empty one gets no certificate. */
#define OVERTAKES (AGENTS == 3 || !RULE(OVERTAKE_AMONG_THREE))
#define EPOCH(t) (2 * SIZE(logOf[t] | BIT(t)) - (HAS(logOf[t], 1) && RULE(LEADER_GATHERS_FIRST) && !OVERTAKES))

/* The request of a candidate that restarted. A vote for it waits for the voter's disk, and
 * is then sealed to the candidate's new boot. */
typedef Request { byte from, term, log, votes, refusers }
Request orphan;

/* What a relay gathers. Unlike a leader, it goes on counting after that leader is deposed or
 * has restarted. The refusers are those that the leader's earlier boot can no longer reach. */
typedef Gathering { byte leader, signers, refusers; bit leaderRestarted }
Gathering relay;

byte restarts, campaigns;

/* Kept only for the situations: who has restarted, and who has ever lost a disk. */
byte restarted, wiped;

/* Scratch, zero between steps. */
byte a, b, t, i, n;
