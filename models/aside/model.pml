/* Side steps: protocol/switching/change.go, and aside.go in protocol/zone. The head waits for the tail, and has a side step.
 * The tail may fall silent, be taken by a person, or fail to leave a leased group, for good. It may also begin bypassed, though the mode needs it.
 * With one leader, its last two grants to a relay may both be on their way. */

#include "../common.pml"

#ifndef TERMS
#define TERMS 1 /* with 2, a second leader is elected while the first one's grants are on their way */
#endif

#ifndef BYPASSED
#define BYPASSED 0
#endif

/* Rules. */
#define ASIDE_WHEN_HELD 1
#define ASIDE_WAITS_FOR_NOBODY 2
#define PASSING_WAITS 3
#define COUNT_THE_PASSING 4
#define BACK_FROM_ASIDE 5
#define NO_CROSSING_IN_SILENCE 6
#define ASIDE_BESIDE_A_PERSON 7
#define ONLY_ASIDE_BESIDE_A_PERSON 8
#define ASIDE_BESIDE_A_LEASE 9
#define ONLY_ASIDE_BESIDE_A_LEASE 10
#define BACK_BESIDE_A_LEASE 11
#define ASIDE_BESIDE_A_BYPASS 12
#define ONLY_ASIDE_BESIDE_A_BYPASS 13
#define RETURN_BESIDE_SIDE_STEPS 14

/* Situations. */
#define PASSES_BY 1
#define SUCCESSOR_GOES_ON 2
#define RETURNS_IN_THE_CHANGE 3

/* Verdicts: the head is fast and the tail is not; once nothing is left to happen, the head recloses under an order, or is aside without one. */
byte Unproven, Recloses, Stuck;

#define HEAD 0
#define TAIL 1
#define ASIDE 1
#define LAST(r) (2 - (r))

#define NORMAL 0
#define ENTERING 1
#define ENTERED 2
#define LEAVING 3

/* What is ordered. The way to another mode for fire leads through normal. */
#define NOTHING 0
#define THIS 1
#define ANOTHER 2

/* A grant only asks, or is a move. */
#define ASK 1
#define MOVE(from, to) (2 + 3 * (from) + (to))

typedef Known {
	byte least, most, sure; /* sure is a step plus 1, or 0 */
	byte grant, older;
	bit dealt /* the node has dealt with the newest */
}

Known known[2 * TERMS];
#define KNOWN(r) known[2 * l + (r)]
#define AT(r) (KNOWN(r).sure - 1)
byte phase[TERMS], elected = 1;

byte place[2], follows[2];
byte told[2]; /* a step plus 1, in an answer to the newest grant */
byte ordered;
bit silent, manned, lingers = !BYPASSED, out = BYPASSED;

/* Scratch, zero between steps. */
byte l, n, what, i;
bit held;

#define REACHABLE (n == HEAD || !silent)
#define TAIL_IS_THERE (KNOWN(TAIL).least == 1 || out) /* nothing waits for a relay that is out */
#define BYPASS_ALLOWS (!out || n == HEAD && (what == ASIDE || !RULE(ONLY_ASIDE_BESIDE_A_BYPASS)))
#define PEOPLE_ALLOW (!manned || n == HEAD && RULE(ASIDE_BESIDE_A_PERSON) && (what == ASIDE || !RULE(ONLY_ASIDE_BESIDE_A_PERSON)))
#define LEASES_ALLOW (!lingers || n == HEAD && what == ASIDE || !RULE(ONLY_ASIDE_BESIDE_A_LEASE))
#define WANTED (ordered == THIS || ordered == ANOTHER && (phase[l] == NORMAL || (silent || manned || lingers || out) && RULE(NO_CROSSING_IN_SILENCE)))

inline send(content) {
	when(TERMS == 1 && KNOWN(n).grant > ASK, KNOWN(n).older = KNOWN(n).grant);
	KNOWN(n).grant = content; KNOWN(n).dealt = 0;
	when(follows[n] == l, told[n] = 0)
}

inline forward() {
	what = AT(n) + 1;
	when(n == HEAD && what == ASIDE && KNOWN(n).most != ASIDE && !(KNOWN(n).most == 0 && held && RULE(ASIDE_WHEN_HELD) && (manned || out || !TAIL_IS_THERE)), what = 2);
	if
	:: (n == TAIL || TAIL_IS_THERE || what == ASIDE && RULE(ASIDE_WAITS_FOR_NOBODY) || AT(n) == 0 && !RULE(PASSING_WAITS)) && PEOPLE_ALLOW && LEASES_ALLOW && BYPASS_ALLOWS ->
		require(!manned && !lingers || n == HEAD && what == ASIDE, Unproven);
		send(MOVE(AT(n), what));
		KNOWN(n).most = MAX(KNOWN(n).most, (RULE(COUNT_THE_PASSING) -> what : AT(n) + 1))
	:: else -> send(ASK)
	fi
}

inline turnToRelay() {
	if
	:: KNOWN(n).sure && phase[l] == ENTERING && AT(n) < LAST(n) && KNOWN(n).least == AT(n) -> forward()
	:: !manned && (!lingers || RULE(BACK_BESIDE_A_LEASE)) && KNOWN(n).sure > 1 && phase[l] == LEAVING && KNOWN(n).most == AT(n) && (n == HEAD -> AT(n) != ASIDE || RULE(BACK_FROM_ASIDE) : KNOWN(HEAD).most < 2) ->
		send(MOVE(AT(n), 0)); KNOWN(n).least = 0
	:: else -> send(ASK)
	fi
}

inline take(content, newest) {
	what = content; content = 0;
	if
	:: what != 0 && follows[n] <= l && REACHABLE ->
		when(follows[n] < l, told[n] = 0);
		follows[n] = l; KNOWN(n).dealt = newest; KNOWN(n).older = 0;
		if
		:: what > ASK && (what - 2) / 3 == place[n] ->
			reach(PASSES_BY, what == MOVE(0, 2));
			reach(SUCCESSOR_GOES_ON, l == 1 && what == MOVE(ASIDE, 2));
			place[n] = (what - 2) % 3
		:: else
		fi
	:: else
	fi;
	require(place[HEAD] < 2 || place[TAIL] == 1, Unproven)
}

inline answer() { when(REACHABLE && follows[n] == l && KNOWN(n).dealt, told[n] = place[n] + 1) }

inline hear() { when(told[n] && follows[n] == l, KNOWN(n).sure = told[n]; KNOWN(n).least = AT(n); KNOWN(n).most = AT(n); told[n] = 0) }

inline steer() {
	if
	:: WANTED && (phase[l] == NORMAL && (!lingers || RULE(ASIDE_BESIDE_A_LEASE)) && (!out || RULE(ASIDE_BESIDE_A_BYPASS)) || phase[l] == LEAVING) -> when(phase[l] == NORMAL, ordered = THIS); phase[l] = ENTERING
	:: WANTED && phase[l] == ENTERING && KNOWN(HEAD).least == 2 && TAIL_IS_THERE && !out -> phase[l] = ENTERED
	:: !WANTED && (phase[l] == ENTERING || phase[l] == ENTERED) -> phase[l] = LEAVING
	:: !WANTED && phase[l] == LEAVING && KNOWN(HEAD).most == 0 && (KNOWN(TAIL).most == 0 || out) -> phase[l] = NORMAL
	:: else
	fi
}

#define MAY_RETURN (phase[l] == NORMAL || phase[l] == ENTERING && KNOWN(HEAD).most <= ASIDE && RULE(RETURN_BESIDE_SIDE_STEPS))

/* The tail is let back in on normal's default. */
inline readmit() {
	reach(RETURNS_IN_THE_CHANGE, place[HEAD] == ASIDE);
	out = 0; KNOWN(TAIL).least = 0; KNOWN(TAIL).most = 0; KNOWN(TAIL).sure = 1
}

inline elect() {
	for (n : HEAD .. TAIL) {
		known[n].least = 0; known[n].most = 0; known[n].sure = 0; known[n].dealt = 0; told[n] = 0;
		KNOWN(n).least = (phase[l] == ENTERED) * LAST(n); KNOWN(n).most = (phase[l] != NORMAL) * LAST(n)
	}
}

/* The newest leader does all that it can, and nothing is lost. */
inline settle() {
	held = silent || manned || lingers || out;
	for (i : 1 .. 10) {
		steer();
		for (n : HEAD .. TAIL) { turnToRelay(); take(KNOWN(n).grant, 1); answer(); hear() }
	};
	require(ordered == NOTHING || place[HEAD] != 0, Recloses);
	require(ordered != NOTHING || manned || place[HEAD] == 0, Stuck);
	require(!out || manned || MAY_RETURN, Stuck)
}

active proctype world() {
	do
	:: atomic {
		l = elected - 1; choose(n, HEAD, TAIL);
		if
		:: true -> send(ASK)
		:: true -> turnToRelay()
		:: held = 1; turnToRelay() /* a leader may take any change to be held up */
		:: true -> take(KNOWN(n).grant, 1)
		:: true -> take(KNOWN(n).older, 0)
		:: true -> answer()
		:: true -> hear()
		:: choose(ordered, NOTHING, ANOTHER)
		:: !manned -> silent = 1
		:: !silent -> lingers = 0
		:: out && !silent && MAY_RETURN -> readmit()
		:: !silent && TERMS == 1 -> manned = 1
		:: l == 1 -> l = 0; take(KNOWN(n).grant, 0)
		:: true -> steer()
		:: n == HEAD -> settle()
		:: elected < TERMS -> l = elected; elected++; phase[l] = phase[0]; phase[0] = 0; elect()
		fi;
		l = 0; n = 0; what = 0; i = 0; held = 0
	}
	od
}
