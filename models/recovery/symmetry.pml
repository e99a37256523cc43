/* Agents are alike, so each state is stored with them renamed into a fixed order. Any renaming
 * is sound. -DSORTED=0 keeps the names, which makes a counterexample easier to read. */

#ifndef SORTED
#define SORTED 1
#endif

int rank[AGENTS];
int spare;

#define EXCHANGE(x, y) spare = x; x = y; y = spare
#define FIELD(f) EXCHANGE(agent[a].f, agent[b].f)
#define IN_SET(set) set = set ^ (HAS(set, a) != HAS(set, b)) * (BIT(a) | BIT(b))
#define IN_NAME(x) x = (x == a -> b : (x == b -> a : x))

inline exchange() {
	EXCHANGE(rank[a], rank[b]);
	FIELD(role); FIELD(term); FIELD(vote); FIELD(log); FIELD(diskTerm); FIELD(diskLog); FIELD(backers);
	FIELD(way); FIELD(answered); FIELD(bestTerm); FIELD(bestLog); FIELD(leaderTerm); FIELD(rebooted); FIELD(campaigns);
	for (i : 0 .. AGENTS - 1) {
		IN_NAME(agent[i].vote);
		IN_SET(agent[i].backers); IN_SET(agent[i].answered); IN_SET(agent[i].rebooted); IN_SET(agent[i].campaigns)
	}
	IN_SET(lost); IN_SET(restarted); IN_SET(wiped); IN_SET(orphan.votes); IN_SET(orphan.refusers);
	IN_SET(relay.leader); IN_SET(relay.signers); IN_SET(relay.refusers);
	when(orphan.term != 0, IN_NAME(orphan.from))
}

inline sort() {
	for (a : 0 .. AGENTS - 1) {
		spare = HAS(orphan.votes, a) * 5 + HAS(orphan.refusers, a) * 11 + (agent[a].vote == NOBODY) * 23 +
			HAS(relay.leader, a) * 47 + HAS(relay.signers, a) * 97 + HAS(relay.refusers, a) * 197;
		for (i : 0 .. AGENTS - 1) {
			spare = spare + (HAS(agent[i].backers, a) * 16 << agent[i].term) +
				HAS(agent[i].answered, a) * (SIZE(agent[i].answered) + agent[i].way * 4 + agent[i].bestLog)
		}
		rank[a] = agent[a].role << 24 | agent[a].term << 22 | agent[a].log << 18 | agent[a].diskTerm << 16 |
			agent[a].diskLog << 12 | HAS(lost, a) << 11 | spare
	}
	for (n : 1 .. AGENTS - 1) {
		b = n;
		do
		:: b > 0 && rank[b - 1] < rank[b] -> a = b - 1; exchange(); b--
		:: else -> break
		od
	}
	for (a : 0 .. AGENTS - 1) { rank[a] = 0 }
	spare = 0
}
