/* protocol/zone/stints.go and protocol/relay/stint.go, while a standby is added or removed. Machines are reloaded one by one, so
 * any leader may or may not know of the standby, and so may any life of the first node. The standby runs throughout.
 *
 * The standby and rights models have the times. Here a new stint simply comes after the end of every right in a stint, and of
 * every write under one. A sole node's move is taken to outlast that.
 * A grant to the first node may be late, and so may its write. Reports arrive at once or never. The log is not lost. */

#include "../common.pml"

#define TERMS 4
#define STINTS 4

/* Rules. */
#define FIRST_NODE_IS_RELIEVED_FIRST 1
#define VACANCY_GRANTS_NOTHING 2
#define ANY_STINT_NEEDS_A_RIGHT 3
#define OUTLIVE_THE_TWIN 4
#define LAST_STINT_IS_ANSWERED 5
#define ALONE_ONLY_AFTER_ITS_STINT 6
#define DRIVER_FIRST 7

/* Situations. */
#define ADDED_STANDBY_MOVES 1
#define ALONE_AGAIN 2
#define SERVES_BEFORE_ITS_AGENTS_KNOW 3

/* The relay is on a group that its leader rules out; the leader is told of a person who never came. */
byte Unforeseen, Invented;

#define NONE 2
#define BOTH 3
/* What a grant says of its node, if it names no stint. */
#define STAND_BY 0
#define SOLE 9

bit group, twinMoved;

/* The log counts stints, and the first node has the odd ones. */
byte count;

/* The leader. called is set once the first node has answered it while it did not serve, and heard once it has while it did. */
byte term = 1, may = 1;
bit configured, called, heard;

/* The first node. limited is set if its write needed a right. */
byte follows = 1, stint = SOLE, base, place, write = NONE;
bit paired, right, limited;

/* The newest grant, while it is on its way. */
byte lateTerm, lateStint, lateMove;
bit lateRight;

/* Scratch, zero between steps. */
byte goal;

#define VACANT (configured && count == 0)
#define FIRST_SERVES (count % 2 == 1 || (count == 0 && !configured))
#define NAMED (FIRST_SERVES -> (count -> count : SOLE) : (VACANT && !RULE(VACANCY_GRANTS_NOTHING) -> SOLE : STAND_BY))
#define NEEDS_RIGHT (stint != SOLE && (paired || RULE(ANY_STINT_NEEDS_A_RIGHT)))
#define SERVES (follows && stint != STAND_BY)

inline dropLate() { lateTerm = 0; lateStint = 0; lateMove = 0; lateRight = 0 }
inline dropWrite() { write = NONE; limited = 0 }

/* With no memory, it adopts the group that it finds. Any other is a person's from then on. */
inline read() {
	when(base == NONE, base = group);
	when(!paired && stint == SOLE, place = base)
}

inline selectGroup(to) { write = to; limited = NEEDS_RIGHT }

inline take() {
	if
	:: lateTerm >= follows ->
		when(lateStint != stint && (paired || RULE(OUTLIVE_THE_TWIN)), base = NONE; place = NONE);
		when(lateStint != stint, right = 0);
		follows = lateTerm; stint = lateStint; right = right || (lateRight && stint != SOLE);
		when(SERVES, read());
		when(SERVES && lateMove == 1 - group && base == group && (lateRight || stint == SOLE), selectGroup(lateMove))
	:: else
	fi
}

/* A grant that is overtaken counts as lost. One that is not sent stands for one that is lost itself. */
inline send(to) {
	lateTerm = term; lateStint = NAMED; lateMove = to; lateRight = to != NONE
}

/* A reading narrows what the leader allows only if it follows the last grant. */
inline answer() {
	if
	:: FIRST_SERVES && stint == NAMED ->
		read(); heard = 1;
		require(base == group, Invented);
		when(lateTerm != term, may = 1 << group)
	:: !FIRST_SERVES -> called = 1
	:: else
	fi
}

inline commit(next) {
	count = next; called = 0; heard = 0;
	when(count, right = 0; lateRight = 0; when(limited, dropWrite()))
}

/* A new life is deaf to the last one's grants, and waits out its write. */
inline restart() {
	choose(goal, 0, 1); paired = goal;
	when(paired, place = NONE);
	follows = 0; stint = (paired -> STAND_BY : SOLE); base = place; right = 0; heard = 0; dropLate();
	if
	:: called = 0 /* the leader hears of it */
	:: skip
	fi
}

active proctype world() {
	do
	:: atomic {
		if
		:: term < TERMS -> term++; choose(goal, 0, 1); configured = goal; called = 0; heard = 0; may = BOTH
		:: VACANT && (called || !RULE(FIRST_NODE_IS_RELIEVED_FIRST)) -> commit(1)
		:: configured && count % 2 == 1 && count < STINTS -> commit(count + 1) /* for any reason, or none */
		:: count > 0 && count % 2 == 0 && called -> commit(count + 1)
		:: !configured && count % 2 == 1 && (heard || !RULE(LAST_STINT_IS_ANSWERED)) -> commit(0)
		:: !configured && count > 0 && !RULE(ALONE_ONLY_AFTER_ITS_STINT) -> commit(0)

		/* The standby is read, and moves the relay, at once. */
		:: count > 0 && !FIRST_SERVES -> may = 1 << group
		:: count > 0 && !FIRST_SERVES -> group = 1 - group; may = 1 << group; twinMoved = 1; reach(ADDED_STANDBY_MOVES, !paired)

		:: true -> send(NONE)
		:: FIRST_SERVES && heard -> choose(goal, 0, 1); may = may | 1 << goal; send(goal)
		:: lateTerm && (write == NONE || (lateStint == STAND_BY && (limited || !RULE(DRIVER_FIRST)))) -> take(); dropLate()
		:: lateTerm -> dropLate()
		:: follows == term && (write == NONE || !SERVES) -> answer()
		:: write == NONE && (!paired || SERVES) -> read()
		:: write == NONE && follows && base == group && (right || !NEEDS_RIGHT) -> selectGroup(group) /* a probe */
		:: write != NONE ->
			reach(ALONE_AGAIN, write != group && twinMoved && stint == SOLE);
			reach(SERVES_BEFORE_ITS_AGENTS_KNOW, write != group && paired && term == 1);
			group = write; when(SERVES, base = write; read()); dropWrite()
		:: write != NONE -> dropWrite()
		:: write == NONE -> restart()
		fi;
		goal = 0;
		require(HAS(may, group), Unforeseen)
	}
	od
}
