/* protocol/switching/release.go, in an open change. Each of four relays moves from group 0 to group 1 after the one before it.
 * People have left some on any group, of which 2 is off the order. The zone's own may be silent, and may be out of order, since
 * a relay can be taken back beside a silent one. */

#include "../common.pml"

/* Rules. */
#define WAIT_IN_THE_CHANGE 1
#define OVERTAKE_NOBODY 2
#define STRAYS_FIRST 3
#define ONLY_FROM_NORMAL 4

/* Situations. */
#define STRAY_IS_DRAWN 1

/* A write parts two relays that were in order, or the zone counts on a move that has overtaken one of its own;
 * a released relay is kept from its side step; none can move, though all are released and heard. */
byte Misplaced, Reclosing, Stuck;

#define N 4
#define NOBODY N
#define WAITS 3

byte group[N];
bit theirs[N], released[N], silent[N], entering;

/* Scratch, zero between steps. */
byte r, i, to, before, after, stray, inOrder;
bit lies, unsure, draws, movable;

#define MAY_BE(i, g) (silent[i] || group[i] == g)
#define FITS(g) (g == 1 -> (before == NOBODY || !MAY_BE(before, 0)) : (after == NOBODY || !MAY_BE(after, 1)))
#define PAIR(earlier, later) (earlier != 2 && later <= earlier)

/* findStray is Change.stray, among the zone's own relays. */
inline findStray() {
	stray = NOBODY; before = NOBODY;
	for (i : 0 .. N - 1) {
		if
		:: theirs[i]
		:: else ->
			if
			:: stray == NOBODY && before != NOBODY && group[before] < group[i] -> stray = (entering -> before : i)
			:: !entering && stray == before && stray != NOBODY && group[i] == 1 -> stray = i
			:: else
			fi;
			before = i
		fi
	};
	i = N;
	do
	:: entering && stray != NOBODY && i > 0 -> i--; when(i < stray && !theirs[i] && group[i] == 0, stray = i)
	:: else -> break
	od
}

inline straight() {
	findStray();
	before = NOBODY; after = NOBODY;
	for (i : 0 .. N - 1) { when(i < r && !theirs[i], before = i); when(i > r && !theirs[i] && after == NOBODY, after = i) };
	if
	:: !unsure && stray == r -> to = entering
	:: else ->
		if
		:: FITS(0) -> to = 0
		:: !FITS(0) && FITS(1) -> to = 1
		:: else -> if :: !unsure && !RULE(STRAYS_FIRST) -> to = entering :: else -> draws = !unsure fi
		fi
	fi;
	when(RULE(OVERTAKE_NOBODY) && to == 1 && r > 0 && theirs[r - 1] && group[r - 1] == 0 && group[r] == 0, to = WAITS);
	when(RULE(OVERTAKE_NOBODY) && to == 0 && r < N - 1 && theirs[r + 1] && group[r + 1] == 1 && group[r] == 1, to = WAITS)
}

/* turn sets to, and draws if the relay waits for the stray. */
inline turn() {
	to = WAITS; draws = 0; lies = 1; unsure = 0;
	for (i : 0 .. N - 1) {
		unsure = unsure || silent[i];
		lies = lies && group[i] != 2 && (i == 0 || MAY_BE(i, 0) || MAY_BE(i - 1, 1))
	};
	if
	:: lies ->
		before = (r > 0 -> r - 1 : NOBODY); after = r + 1;
		if :: FITS(entering) -> to = entering :: else -> when(FITS(group[r]), to = group[r]) fi
	:: else -> straight()
	fi;
	when(RULE(WAIT_IN_THE_CHANGE) && to == WAITS && entering && theirs[r] && (group[r] == 0 || group[r] == 1 && !RULE(ONLY_FROM_NORMAL)), to = group[r]; draws = 0)
}

/* turnOrDraw is turn for the relay, or else for the stray that it draws. */
inline turnOrDraw() { turn(); when(draws && stray != NOBODY, r = stray; turn()) }

inline move() {
	inOrder = (r > 0 && PAIR(group[r - 1], group[r])) + 2 * (r < N - 1 && PAIR(group[r], group[r + 1]));
	reach(STRAY_IS_DRAWN, !theirs[r]);
	require(!theirs[r] || to == 0 || r == 0 || theirs[r - 1] || group[r - 1] == 1, Misplaced);
	group[r] = to; theirs[r] = 0; released[r] = 0;
	require((!HAS(inOrder, 0) || PAIR(group[r - 1], to)) && (!HAS(inOrder, 1) || PAIR(to, group[r + 1])), Misplaced)
}

byte each;

inline checkProgress() {
	movable = !(theirs[0] || theirs[1] || theirs[2] || theirs[3]);
	for (each : 0 .. N - 1) {
		movable = movable || silent[each] || theirs[each] && !released[each];
		if
		:: released[each] ->
			r = each; turn(); require(to != WAITS || !entering || group[r] != 0, Reclosing);
			turnOrDraw(); movable = movable || to != WAITS
		:: else
		fi
	};
	require(movable, Stuck)
}

inline tidy() { r = 0; i = 0; to = 0; before = 0; after = 0; stray = 0; inOrder = 0; each = 0; lies = 0; unsure = 0; draws = 0; movable = 0 }

init {
	atomic {
		choose(entering, 0, 1);
		for (r : 0 .. N - 1) { choose(theirs[r], 0, 1); choose(group[r], 0, 1 + theirs[r]); choose(silent[r], 0, !theirs[r]) };
		tidy()
	}
	do
	:: atomic {
		choose(r, 0, N - 1);
		if
		:: theirs[r] -> released[r] = 1
		:: silent[r] -> silent[r] = 0
		:: released[r] -> turnOrDraw(); when(to != WAITS, move())
		:: released[r] && entering && group[r] == 0 -> to = 0; move() /* its side step, which is the same group here */
		:: entering = !entering
		fi;
		checkProgress();
		tidy()
	}
	od
}
