/* protocol/switching/arm.go, protocol/zone/armed.go and protocol/relay/armed.go. Relays in series go to a mode and back, each after the one
 * before it. The last has a side step. A grant may name a cue, and then waits at its node until a neighbour's word shows that.
 * A node may fail to post a word, so nothing rests on the leader being right about who shares a process. */

#include "../common.pml"

#ifndef RELAYS
#define RELAYS 2
#endif
#ifndef TERMS
#define TERMS 1 /* with 2, a second leader is elected, and the first one's grants may still arrive */
#endif
#ifndef GRANTS
#define GRANTS 5 /* of all leaders together */
#endif
#ifndef ASIDE
#define ASIDE 0 /* 1: the change may be held up */
#endif

#ifndef LAPSES
#define LAPSES 0 /* 1: an armed step may be ruled out with no answer */
#endif
#ifndef BRIDGE
#define BRIDGE 0 /* 1: the first of two relays waits on a bridge, numbered as a side step is, while the other moves */
#endif
#ifndef BYPASS
#define BYPASS 0 /* 1: the second of three relays may be taken out */
#endif

/* Rules. */
#define STEP_AWAITS_CUE 1
#define CUE_NAMES_GROUP 2
#define CUE_NAMES_GRANT 3
#define CUE_NAMES_TERM 4
#define CUE_IS_ON_ITS_WAY 5
#define COUNT_THE_ARMED 6
#define NEWER_GRANT_VOIDS 7
#define ARM_ONLY_WHO_ASKS 8
#define ARM_NO_LEASE 9
#define ASIDE_OVER_ARMED 10
#define ASIDE_NAMES_ITS_START 11
#define RULE_OUT_ONCE_EXPIRED 12
#define RULE_OUT_ONLY_UNCUED 13

/* Situations. */
#define ENTERS_ON_CUES 1
#define LEAVES_ON_CUES 2
#define CUED_AFTER_TURNING 3
#define ASIDE_COMES_TOO_LATE 4
#define LEAVES_A_BRIDGE_ON_CUE 5
#define CUED_PAST_A_BYPASS 6
#define RULED_OUT 7

/* The relays are in a state that the plan has not proven; one is where its leader rules out; one that has to wait cannot be granted its side step. */
byte Unproven, Unforeseen, Recloses;

#define NORMAL 0
#define SIDE 1
#define MADE 2
#define ASK 3
#define UNSURE 3
#define LAST (RELAYS - 1)

/* number is 0 in an empty one. cue is the first grant of the step that takes the neighbour to shown, or 0 in a plain grant. */
typedef Grant { byte term, number, to, from, cue, neighbour, shown }
typedef Word { byte term, number, step }
typedef Known { byte least, most, sure, going, first, granted, number; bit waits }

/* A newer grant on its way takes the place of the last, as if that had arrived just before or never. */
Grant sent[RELAYS], armed[RELAYS];
/* dealt is the last grant that a node has dealt with, and its relay's step. told is a report on its way. */
Word dealt[RELAYS], posted[RELAYS], told[RELAYS];
byte follows[RELAYS], newest[RELAYS];

Known known[RELAYS];
byte term = 1, grants;
bit back, heldUp, out;

/* Scratch, zero between steps. */
byte r, q, i, target;

#define K known[r]
#define AT(r) dealt[r].step
#define NEIGHBOUR (BRIDGE -> 1 - r : (back -> r + 1 + out : r - 1 - out))
#define GOAL (back -> NORMAL : MADE)
#define NEXT (BRIDGE && r == 0 && K.sure != SIDE -> SIDE : GOAL)
#define AWAITED (BRIDGE && r == 1 -> SIDE : GOAL)
#define LEADS (BRIDGE -> r == 0 && K.sure != SIDE : back && r == LAST || !back && r == 0)
#define Q known[q]
#define ITS_TURN (LEADS || (back -> Q.most < MADE : Q.least >= AWAITED))
#define MAY_SET_OUT (K.sure != UNSURE && K.sure != GOAL && (back -> K.most == K.sure : K.least == K.sure))
#define OWES_A_SIDE_STEP (heldUp && !back && r == LAST && K.sure == NORMAL && !ITS_TURN)
#define GOES_ASIDE (ASIDE && !back && K.going == SIDE || OWES_A_SIDE_STEP && (K.most == NORMAL || K.waits && RULE(ASIDE_OVER_ARMED)))
#define WORD posted[armed[r].neighbour]
#define CUED ((WORD.term == armed[r].term || !RULE(CUE_NAMES_TERM)) && (WORD.number >= armed[r].cue || !RULE(CUE_NAMES_GRANT)) && \
	(WORD.step == armed[r].shown || !RULE(CUE_NAMES_GROUP)))

inline discard(g) { g.term = 0; g.number = 0; g.to = 0; g.from = 0; g.cue = 0; g.neighbour = 0; g.shown = 0 }

inline send(step, after) {
	grants++; K.number++;
	sent[r].term = term; sent[r].number = K.number; sent[r].to = step; sent[r].from = (step == ASK -> 0 : K.sure); sent[r].cue = after;
	sent[r].neighbour = (after -> q : 0); sent[r].shown = (after -> AWAITED : 0)
}

inline grant(step, after) {
	send(step, after);
	K.waits = sent[r].cue != 0; K.going = step; K.granted = K.number;
	when(K.first == 0, K.first = K.number);
	when(!K.waits || RULE(COUNT_THE_ARMED), K.least = MIN(K.least, step); K.most = MAX(K.most, step))
}

inline lead() {
	q = (LEADS -> r : NEIGHBOUR);
	target = (GOES_ASIDE -> SIDE : NEXT);
	if
	:: send(ASK, 0)
	:: MAY_SET_OUT && (GOES_ASIDE || ITS_TURN) -> grant(target, 0)
	:: MAY_SET_OUT && !GOES_ASIDE && !ITS_TURN && K.first == 0 && Q.first != 0 && (Q.going == AWAITED || !RULE(CUE_IS_ON_ITS_WAY)) -> grant(target, Q.first)
	fi
}

inline deal(g) {
	if
	:: g.to != ASK && (AT(r) == g.from || g.to == SIDE && !RULE(ASIDE_NAMES_ITS_START)) -> AT(r) = g.to
	:: g.to != ASK -> reach(ASIDE_COMES_TOO_LATE, g.to == SIDE && AT(r) == MADE) /* it is refused */
	:: g.to == ASK
	fi;
	dealt[r].term = g.term; dealt[r].number = g.number;
	if
	:: posted[r].term = g.term; posted[r].number = g.number; posted[r].step = AT(r)
	:: skip
	fi;
	discard(g)
}

inline take() {
	if
	:: sent[r].term < follows[r] || sent[r].term == follows[r] && sent[r].number <= newest[r] -> discard(sent[r])
	:: else ->
		follows[r] = sent[r].term; newest[r] = sent[r].number;
		when(RULE(NEWER_GRANT_VOIDS), discard(armed[r]));
		if
		/* A node of an earlier release skips the cues. It names no process. */
		:: sent[r].cue == 0 || !RULE(STEP_AWAITS_CUE) || !RULE(ARM_ONLY_WHO_ASKS) && r == LAST -> deal(sent[r])
		:: else ->
			armed[r].term = sent[r].term; armed[r].number = sent[r].number; armed[r].to = sent[r].to; armed[r].from = sent[r].from; armed[r].cue = sent[r].cue;
			armed[r].neighbour = sent[r].neighbour; armed[r].shown = sent[r].shown;
			discard(sent[r])
		fi
	fi
}

inline hear() {
	if
	:: told[r].term == term && (told[r].number >= K.granted || K.first != 0 && told[r].number >= K.first && told[r].step != K.sure) &&
		told[r].step >= K.least && told[r].step <= K.most ->
		K.least = told[r].step; K.most = K.least; K.sure = K.least; K.first = 0; K.going = 0; K.waits = 0
	:: else
	fi;
	told[r].term = 0; told[r].number = 0; told[r].step = 0
}

/* The leader lets an armed grant expire, and has had no answer. q is the relay whose move it waits for. */
inline ruleOut() {
	q = (BRIDGE -> 1 - r : (K.going < K.sure -> r + 1 : r - 1));
	when(RULE(RULE_OUT_ONCE_EXPIRED), when(sent[r].cue != 0, sent[r].to = ASK); when(armed[r].number != 0, armed[r].to = ASK));
	if
	:: (K.going < K.sure -> Q.least == MADE : Q.most < AWAITED) || !RULE(RULE_OUT_ONLY_UNCUED) ->
		reach(RULED_OUT, true);
		K.least = K.sure; K.most = K.sure; K.first = 0; K.going = 0; K.waits = 0
	:: else
	fi
}

inline elect() {
	term++;
	for (i : 0 .. LAST) {
		known[i].least = NORMAL; known[i].most = MADE; known[i].sure = UNSURE;
		known[i].going = 0; known[i].first = 0; known[i].granted = 0; known[i].number = 0; known[i].waits = 0
	}
}

inline check() {
	if
	:: BRIDGE -> require(AT(0) != NORMAL || AT(1) == NORMAL, Unproven); require(AT(0) != MADE || AT(1) == MADE, Unproven)
	:: out -> require(AT(LAST) != MADE || AT(0) == MADE, Unproven)
	:: else -> for (r : 1 .. LAST) { require(AT(r) != MADE || AT(r - 1) == MADE, Unproven) }
	fi;
	for (r : 0 .. LAST) { require(AT(r) >= K.least && AT(r) <= K.most || !RULE(ARM_NO_LEASE), Unforeseen) };
	r = LAST; q = LAST - 1;
	i = OWES_A_SIDE_STEP && !GOES_ASIDE && K.waits;
	require(!i, Recloses)
}

active proctype world() {
	known[0].number = (TERMS - 1) * GRANTS; /* the first leader has led for a while */
	do
	:: atomic {
		choose(r, 0, LAST);
		if
		:: grants < GRANTS && !(out && r == 1) -> lead()
		:: sent[r].number != 0 -> take()
		:: armed[r].number != 0 && CUED ->
			reach(ENTERS_ON_CUES, r == LAST && armed[r].to == MADE && known[0].least == NORMAL && term == 1);
			reach(LEAVES_ON_CUES, armed[r].to == NORMAL);
			reach(CUED_AFTER_TURNING, armed[r].to == MADE && back);
			reach(LEAVES_A_BRIDGE_ON_CUE, r == 0 && armed[r].from == SIDE);
			reach(CUED_PAST_A_BYPASS, r == 2 && armed[r].neighbour == 0);
			deal(armed[r])
		:: armed[r].number != 0 -> armed[r].to = ASK; deal(armed[r]) /* it lapses */
		:: dealt[r].number != 0 && told[r].number == 0 -> told[r].term = dealt[r].term; told[r].number = dealt[r].number; told[r].step = AT(r)
		:: told[r].number != 0 -> hear()
		:: LAPSES && K.waits -> ruleOut()
		:: r == 0 -> back = !back
		:: r == 0 && ASIDE -> heldUp = 1
		:: r == 0 && BYPASS -> out = 1
		:: r == 0 && term < TERMS -> elect()
		/* A leased group ends by itself, after the word that shows it. */
		:: r == 0 && !RULE(ARM_NO_LEASE) && armed[1].number != 0 -> AT(0) = NORMAL
		:: skip
		fi;
		check();
		r = 0; q = 0; i = 0; target = 0
	}
	od
}
