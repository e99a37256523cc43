/* protocol/zone/stints.go and protocol/relay/stint.go, with a quiet device and the beat between processes.
 * One relay has two defaults, and two nodes that serve it in stints. Timers count ticks down.
 *
 * The same steps are played in two ways. As a rule they come in any order, and one that is not taken is a pause, a partition
 * or a device out of reach, for any time. A change is open, so a leader may order either group. One grant and one report may
 * be late at a time, the last leader never learns that it is deposed, and a node that restarts remembers nothing.
 * With PROMPT a tick is a second, in which everything that is due is done. One server then fails, at any time. */

#include "../common.pml"

#ifndef PROMPT
#define PROMPT 0
#endif
#if PROMPT
#define RIGHT 5
#else
#define RIGHT 2 /* how long a node may write, from a clock stamp */
#endif
#define W 2 /* with 1, no write would outlast its right */
#ifndef STINTS
#define STINTS 2
#endif
#ifndef TERMS
#define TERMS 1
#endif
#ifndef LATE
#define LATE 1 /* 0: every message arrives at once, or never */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef LOSSES
#define LOSSES 0 /* 1 lets an election lose the log */
#endif
#ifndef REPLACES
#define REPLACES 0 /* 1: a new connection replaces the old */
#endif
#ifndef VISITS
#define VISITS 0 /* a second person chooses the first one's group again */
#endif

/* The times of a takeover, and the goal for it. A dead server's connection lingers, and a quiet relay is seldom polled. */
#define SILENCE 2
#define HANG_UP 7
#define REDIAL 2
#define OUT_OF_REACH 10
#define LINGERS 7
#define POLL 12
#define GOAL 12 /* which leaves 3 s of the 15 for a modem and a relay to act */

/* Rules. */
#define RIGHT_ENDS 1
#define RIGHT_FROM_STAMP 2
#define RIGHT_NEEDS_USABLE_STAMP 3
#define PROBE_NEEDS_RIGHT 4
#define WAIT_OUT_RIGHT 5
#define WAIT_FROM_ELECTION 6
#define NO_RIGHT_MEANWHILE 7
#define STINT_IN_LOG 8
#define NEW_LOG_HAS_NO_STINT 9
#define STINT_STARTS_AFRESH 10
#define STINT_WAITS_W 11
#define NO_PLACE_ON_DISK 12
#define REPORT_OF_THIS_STINT 13
#define ALWAYS_SELECT 14
#define MOVE_OUTLASTS_STINT 15
#define CHOICE_OUTLASTS_STINT 16
#define RELEASE_ENDS_WITH_STINT 17
#define SILENCE_ENDS_STINT 18
#define NO_REACH_ENDS_STINT 19
#define AGE_ENDS_NO_STINT 20
#define HANG_UP_UNHEARD 21
#define HANG_UP_DISMISSED 22
#define BEAT_IS_THE_SERVERS 23
#define BEAT_KEEPS_THE_LINE 24
#define NO_REDIAL_UNHEARD 25
#define NO_WRITE_ENDS_STINT 26
#define FAILED_NODE_GETS_NO_RIGHT 27

/* Situations. */
#define OLD_NODE_MOVES_LAST 1
#define FAILS_BACK 2
#define NEW_LEADER_NEED_NOT_WAIT 3
#define MOVES_AFTER_LOST_LOG 4
#define UNLOGGED_CHOICE_IS_LOST 5
#define RELEASED_AFTER_TAKEOVER 6
#define TAKES_OVER_FROM_A_PLEDGE 7

#define NONE 2
#define BOTH 3

/* TwoWriters: both nodes have a write that can land. Unforeseen: the relay is on a group that its leader rules out (P1, P7).
 * Fell: an older term's move follows a newer one's (P3). Invented: the leader is told of a person who never came.
 * Undone: a choice that the log has is written over. Stuck: an order is not carried out in time.
 * Needless: a stint ends, or its node hangs up, though nothing has failed. Ousted: the node that serves loses the line to its twin. */
byte TwoWriters, Unforeseen, Fell, Invented, Undone, Stuck, Needless, Ousted;

/* The truth. theirs is set from a person's choice until an operator, who knows of it, releases the relay. */
bit group, theirs, lost, inherited;
byte visits, movedIn, restarts;

/* The log. There is no stint while server is NONE. former is the one before, which an old disk may have. */
byte stint = 1, server, formerStint, former = NONE, stints = 1;
bit logged;
/* A release names a node, its stint and its count of choices. releasedIn is 0 if there is none. */
byte releasedIn;
bit releasedAt, releasedChoice;

/* The leader. next is the node that its entry in flight names. usable is the right that its newest usable stamp still gives,
 * and wait is what is left of any that it, or an earlier leader, can have given. knows is the number of visits before its last report. */
byte term = 1, next = NONE, usable, wait, may = BOTH, knows;
bit heard, person, lastRead, lastChoice;

/* The deposed leader. */
byte oldServer = NONE, oldStint, oldUsable;
bit oldMoves;

/* seen is the last reading, which a routine answer repeats. covers says that a grant, or the last that a node
 * has read for, is no older than the leader's last grant of a move. again is set by a second choice that the node has seen. */
typedef Node {
	byte stint, term, quiet, right, base = NONE, visits;
	bit seen, answered, covers, again;
	/* Its write, which has passed the last look at the clock. The relay stays selected for it for some ticks. */
	byte write = NONE, writeTerm, selected
}
/* A grant that restores names the choice that was released. */
typedef Grant { byte term, stint, right, move; bit to, covers, restores, again }
typedef Report { byte term, stint, right, visits; bit from, group, covers, foreign, again }

/* Number 0 of each is in hand, and 1 is late: on its way, or waiting in a node. */
Node node[2];
Grant grant[2];
Report report[2];

/* Scratch, zero between steps. */
bit n, chosen;

#if PROMPT
/* What befalls the first node's server. One that is deaf or mute has lost one way to the agents. */
#define SOUND 0
#define DEAD 1
#define DEAF 2
#define MUTE 3
#define NO_PATH 4 /* to the relay */
#define NO_WRITE 5 /* its path is too slow for the select timeout */
/* line is the node that has the relay's one connection. */
byte fault, line = NONE;
#define IN_REACH (line == n && (n == 1 || fault != NO_PATH))
#else
#define IN_REACH 1
#endif

#define N node[n]
#define SETTLED(i) (node[i].stint && !node[i].quiet && node[i].write == NONE)
#define CAN_LAND(i) (node[i].write != NONE && (node[i].selected || !RULE(ALWAYS_SELECT)))

inline setGrant(g, a, b, c, d, e, f, h) {
	g.to = a; g.term = b; g.stint = c; g.right = d; g.move = e; g.covers = f; g.restores = h; g.again = h && releasedChoice
}
inline dropGrant(i) { setGrant(grant[i], 0, 0, 0, 0, 0, 0, 0) }
inline dropReport(i) {
	report[i].term = 0; report[i].stint = 0; report[i].right = 0; report[i].visits = 0; report[i].from = 0;
	report[i].group = 0; report[i].covers = 0; report[i].foreign = 0; report[i].again = 0
}
inline dropWrite() { N.write = NONE; N.writeTerm = 0; N.selected = 0 }
inline dropRelease() { releasedIn = 0; releasedAt = 0; releasedChoice = 0 }
inline uncover() { node[0].covers = 0; node[1].covers = 0; grant[1].covers = 0; report[1].covers = 0 }

/* A node forgets its device. Its last write may still land. */
inline forget() {
	N.quiet = 0; N.right = 0; N.answered = 0; N.covers = 0; N.seen = 0; N.again = 0; N.visits = 0;
	when(RULE(NO_PLACE_ON_DISK), N.base = NONE)
}

/* In a new boot, none of the last one's grants or stamps counts any more. */
inline restart() {
	restarts++; forget(); N.stint = 0; N.term = 0;
	when(!N.selected, dropWrite());
	when(grant[1].to == n, dropGrant(1));
	when(report[1].from == n, dropReport(1));
	when(server == n, usable = 0; heard = 0);
	when(releasedAt == n, dropRelease());
	when(oldServer == n, oldUsable = 0; oldMoves = 0)
}

/* A node with no memory adopts the group that it finds. Any other is a person's from then on. */
inline read() {
	when(N.base == NONE, N.base = group; N.visits = visits);
	N.again = N.again || visits == 2 && N.visits < 2;
	N.seen = group; N.visits = visits
}

inline selectGroup(to, inTerm) { N.write = to; N.writeTerm = inTerm; N.selected = W }

/* take leaves a grant that must wait for the relay to the late one's steps. */
inline take(g) {
	n = g.to;
	if
	:: g.term < N.term
	:: else ->
		when(g.stint != N.stint && RULE(STINT_STARTS_AFRESH), forget());
		when(g.stint != N.stint && RULE(STINT_WAITS_W), N.quiet = W);
		when(g.term > N.term || g.stint != N.stint, N.answered = 0; N.covers = 0);
		N.stint = g.stint; N.term = g.term; N.right = MAX(N.right, g.right);
		if
		:: SETTLED(n) && IN_REACH ->
			read(); N.answered = 1; N.covers = g.covers;
			when(g.move == 1 - group && (g.restores && g.again == N.again || N.base == group && !N.again) && (N.right || !RULE(RIGHT_ENDS)),
				selectGroup(g.move, g.term))
		:: else
		fi
	fi
}

inline send(inTerm, inStint, left, target, covering, restoring) {
	if
	:: setGrant(grant[0], n, inTerm, inStint, left, target, covering, restoring);
		when(grant[1].to == n && grant[1].term == inTerm, dropGrant(1)); /* it is overtaken */
		take(grant[0]); dropGrant(0)
	:: LATE && !PROMPT && !grant[1].term && inTerm == term -> setGrant(grant[1], n, inTerm, inStint, left, target, covering, restoring)
	fi
}

inline land() {
	if
	:: N.write != group ->
		require(!logged || !theirs, Undone);
		require(!N.writeTerm || N.writeTerm >= movedIn, Fell);
		reach(OLD_NODE_MOVES_LAST, server == 1 - n);
		reach(FAILS_BACK, n == 0 && N.stint == 3 && former == 1);
		reach(NEW_LEADER_NEED_NOT_WAIT, inherited && N.writeTerm == term);
		reach(MOVES_AFTER_LOST_LOG, lost && N.writeTerm == term && n == 1);
		reach(UNLOGGED_CHOICE_IS_LOST, theirs && n == 1);
		reach(RELEASED_AFTER_TAKEOVER, logged && n == 1);
		group = N.write; movedIn = MAX(movedIn, N.writeTerm);
		when(N.base != NONE, N.base = group; N.seen = group; N.again = 0)
	:: else
	fi;
	dropWrite()
}

inline tell(r) {
	r.from = n; r.term = N.term; r.stint = N.stint; r.right = RIGHT; r.group = N.seen; r.covers = N.covers;
	r.foreign = N.seen != N.base; r.again = N.again; r.visits = N.visits
}

inline hear(r) {
	if
	:: r.from == server && r.term == term && (r.stint == stint || !RULE(REPORT_OF_THIS_STINT)) ->
		require(visits || !r.foreign, Invented);
		when(r.from != releasedAt || r.stint != releasedIn && RULE(RELEASE_ENDS_WITH_STINT) || r.again > releasedChoice, dropRelease());
		heard = 1; usable = MAX(usable, r.right); person = person || r.foreign || !HAS(may, r.group); lastChoice = r.again; knows = r.visits;
		when(!RULE(MOVE_OUTLASTS_STINT), lastRead = r.group);
		when(r.covers && HAS(may, r.group), may = 1 << r.group)
	:: r.from == oldServer && r.term == term - 1 && !RULE(RIGHT_NEEDS_USABLE_STAMP) -> oldUsable = MAX(oldUsable, r.right); oldMoves = 1
	:: else
	fi
}

inline answer() { tell(report[0]); hear(report[0]); dropReport(0) }

/* A real leader counts its wait from the stamp's arrival, which is no sooner. */
inline grantMove(goal, restoring) {
	n = server; may = may | 1 << (goal); uncover(); wait = MAX(wait, usable);
	send(term, stint, usable, goal, 1, restoring)
}

#define MAY_GRANT (heard && (next == NONE || !RULE(NO_RIGHT_MEANWHILE)))
#define MAY_PROPOSE (next == NONE && stints < STINTS && (!wait || !RULE(WAIT_OUT_RIGHT)))

inline commit() {
	when(!RULE(STINT_IN_LOG) || !RULE(NEW_LOG_HAS_NO_STINT) || REACH == FAILS_BACK, formerStint = stint; former = server);
	stints++; stint = stints; server = next; next = NONE; usable = 0; heard = 0; lastChoice = 0; knows = 0;
	when(!RULE(MOVE_OUTLASTS_STINT), may = 1 << lastRead);
	when(!RULE(CHOICE_OUTLASTS_STINT), person = 0)
}

inline elect() {
	oldServer = server; oldStint = stint; oldUsable = usable; oldMoves = heard && !person && next == NONE;
	if
	:: next != NONE -> commit() /* the new leader has the entry that was in flight */
	:: next = NONE
	:: former != NONE && !RULE(STINT_IN_LOG) -> server = former; stint = formerStint; next = NONE
	:: LOSSES && !lost && RULE(NEW_LOG_HAS_NO_STINT) -> lost = 1; server = NONE; stint = 0; next = NONE; logged = 0
	:: LOSSES && !lost && !RULE(NEW_LOG_HAS_NO_STINT) && former != NONE -> lost = 1; server = former; stint = formerStint; next = NONE; logged = 0
	fi;
	term++; usable = 0; heard = 0; may = BOTH; person = logged; uncover();
	inherited = REACH == NEW_LEADER_NEED_NOT_WAIT && stint == 2;
	wait = (RULE(WAIT_FROM_ELECTION) -> RIGHT : 0)
}

inline age(i) {
	DOWN(node[i].quiet); DOWN(node[i].right); DOWN(node[i].selected);
	when(!node[i].selected && RULE(ALWAYS_SELECT), node[i].write = NONE; node[i].writeTerm = 0)
}

inline tick() {
	age(0); age(1); DOWN(usable); DOWN(oldUsable); DOWN(wait); DOWN(report[1].right); inherited = 0;
	when(RULE(RIGHT_FROM_STAMP), DOWN(grant[1].right))
}

inline check() {
	n = 0; chosen = 0;
	require(WITHOUT || !CAN_LAND(0) || !CAN_LAND(1), TwoWriters); /* a missing rule must do more harm than that */
	require(visits || HAS(may, group), Unforeseen)
}

#if !PROMPT

/* A probe is the write with which a node, unasked, tries a relay that has refused others. It selects the group just read. */
#define STEPS(i) \
	:: SETTLED(i) && node[i].answered -> n = i; when(report[1].from == n, dropReport(1)); answer() \
	:: LATE && SETTLED(i) && node[i].answered && !report[1].term -> n = i; tell(report[1]) \
	:: SETTLED(i) && node[i].answered -> n = i; read() \
	:: SETTLED(i) && node[i].base == group && (node[i].right || !RULE(PROBE_NEEDS_RIGHT)) -> n = i; selectGroup(group, 0) \
	:: CAN_LAND(i) -> n = i; land() \
	:: node[i].write != NONE -> n = i; dropWrite() \
	:: restarts < RESTARTS -> n = i; restart()

active proctype world() {
	do
	:: atomic {
		if
		:: MAY_PROPOSE -> next = (server == NONE -> 1 : 1 - server) /* for any reason, or none */
		:: MAY_PROPOSE && server == NONE -> next = 0
		:: next != NONE -> commit()
		:: term < TERMS -> elect()
		:: true -> tick()
		STEPS(0)
		STEPS(1)
		:: grant[1].term -> take(grant[1]); dropGrant(1)
		:: grant[1].term -> dropGrant(1)
		:: report[1].term -> hear(report[1]); dropReport(1)
		:: report[1].term -> dropReport(1)
		:: server != NONE -> n = server; send(term, stint, 0, NONE, 1, 0) /* it asks for a reading */
		:: MAY_GRANT && !person -> choose(chosen, 0, 1); grantMove(chosen, 0)
		:: MAY_GRANT && releasedIn -> grantMove(0, 1)
		:: oldServer != NONE -> n = oldServer; send(term - 1, oldStint, 0, NONE, 0, 0)
		:: oldMoves -> n = oldServer; choose(chosen, 0, 1); send(term - 1, oldStint, oldUsable, chosen, 0, 0)
		:: visits < VISITS && group == visits && node[0].write == NONE && node[1].write == NONE -> visits++; group = 1; theirs = 1
		:: person && theirs -> logged = 1
		:: logged && heard && knows == visits -> theirs = 0; releasedIn = stint; releasedAt = server; releasedChoice = lastChoice
		fi;
		check()
	}
	od
}

#else

/* While the serving node has pledged, its process's beat stands for its answers. */
bit wanted, pledged;
/* These count up: the leader's wait for a word and for a reading, the nodes' for a word, and the age of the reading. */
byte silentFor, unreadFor, unmovedFor, unheardFor[2], readFor, waited, sinceFault;
/* A node wants the line from a grant until it hangs up. */
bit dials[2];
byte lingers = LINGERS;

#define HEARS(i) (i == 1 || fault != DEAD && fault != DEAF)
#define IS_HEARD(i) (i == 1 || fault != DEAD && fault != MUTE)
#define IN_TOUCH(i) (HEARS(i) && IS_HEARD(i))
#define UP(ticks, most) when(ticks < most, ticks++)

/* The relay keeps its one connection until that ends, unless it lets a new one replace the old. */
inline connect(i) {
	UP(unheardFor[i], HANG_UP);
	when(unheardFor[i] == HANG_UP && RULE(HANG_UP_UNHEARD), dials[i] = 0);
	when(line == i && (i == 0 && (fault == DEAD || fault == NO_PATH) -> !lingers : !dials[i]), line = NONE);
	if
	:: (line == NONE || REPLACES && line != i) && dials[i] && (i == 1 || fault != DEAD && fault != NO_PATH) &&
	   (unheardFor[i] <= REDIAL || !RULE(NO_REDIAL_UNHEARD)) ->
		require(line != server, Ousted); line = i
	:: else
	fi
}

inline beat() {
	pledged = pledged && wanted == group && IN_TOUCH((RULE(BEAT_IS_THE_SERVERS) -> server : 1));
	when(pledged && readFor == POLL, n = server; pledged = IN_REACH; readFor = 0);
	when(pledged && RULE(BEAT_KEEPS_THE_LINE) && HEARS(server), unheardFor[server] = 0)
}

/* A move needs a fresh stamp, and so a question first. */
inline ask() {
	n = server;
	if
	:: HEARS(n) ->
		unheardFor[n] = 0; dials[n] = 1; when((line == NONE || REPLACES) && (n == 1 || fault != NO_PATH), line = n);
		send(term, stint, 0, NONE, 1, 0)
	:: else
	fi;
	if
	:: IN_TOUCH(n) && SETTLED(n) && IN_REACH ->
		answer(); silentFor = 0; unreadFor = 0; readFor = 0;
		if
		:: wanted != group && MAY_GRANT ->
			when(unmovedFor < OUT_OF_REACH || !RULE(FAILED_NODE_GETS_NO_RIGHT), grantMove(wanted, 0));
			UP(unmovedFor, OUT_OF_REACH)
		:: else -> pledged = 1
		fi
	:: else ->
		UP(unreadFor, OUT_OF_REACH);
		if
		:: IN_TOUCH(n) -> silentFor = 0 /* it says that it waits for its device */
		:: else -> UP(silentFor, SILENCE)
		fi
	fi
}

#define IS_OVER (silentFor == SILENCE && RULE(SILENCE_ENDS_STINT) || unreadFor == OUT_OF_REACH && RULE(NO_REACH_ENDS_STINT) || \
	unmovedFor == OUT_OF_REACH && RULE(NO_WRITE_ENDS_STINT) || readFor >= OUT_OF_REACH && !RULE(AGE_ENDS_NO_STINT))

inline second() {
	tick(); UP(readFor, POLL);
	when(fault == DEAD || fault == NO_PATH, DOWN(lingers));
	connect(0); connect(1);
	if
	:: next != NONE ->
		commit(); silentFor = 0; unreadFor = 0; unmovedFor = 0; pledged = 0
	:: else
	fi;
	when(HEARS(1 - server) && RULE(HANG_UP_DISMISSED), dials[1 - server] = 0);
	when(HEARS(1 - server) && !RULE(HANG_UP_DISMISSED), unheardFor[1 - server] = 0);
	beat();
	when(!pledged, ask());
	if
	:: MAY_PROPOSE && IS_OVER && IN_TOUCH(1 - server) -> require(fault != SOUND, Needless); next = 1 - server
	:: else
	fi;
	require(fault != SOUND || dials[0], Needless);
	reach(TAKES_OVER_FROM_A_PLEDGE, server == 1 && !wanted);
	if
	:: wanted != group -> waited++
	:: else -> waited = 0
	fi;
	require(waited <= (fault >= NO_PATH -> GOAL + OUT_OF_REACH : GOAL), Stuck);
	require(fault == SOUND || fault >= NO_PATH || server == 1 || sinceFault < GOAL, Stuck);
	when(fault != SOUND, UP(sinceFault, GOAL))
}

active proctype world() {
	do
	:: atomic {
		if
		:: !CAN_LAND(0) && !CAN_LAND(1) -> second()
		:: CAN_LAND(0) -> n = 0; if :: fault == NO_WRITE -> dropWrite() :: else -> land() fi
		:: CAN_LAND(1) -> n = 1; land()
		:: !wanted -> wanted = 1
		:: fault == SOUND ->
			choose(fault, DEAD, NO_WRITE); waited = 0;
			if
			:: elect(); pledged = 0 /* the leader was in the same centre */
			:: skip
			fi;
			if
			:: n = 0; dropWrite()
			:: skip
			fi
		fi;
		check()
	}
	od
}

#endif
