/* protocol/relay/stamp.go, zone/stamps.go and hosting/ready/loading.go. Two relays are to go from an old plan to a new, the first
 * before the second. An operator may skip a loading, and put a backup back. A gateway may be given either plan, with or without its
 * fence, and a leader of either plan may run at any time. */

#include "../common.pml"

/* Rules. */
#define CHECK_THE_STAMP 1
#define STAMPS_DIFFER 2
#define WRONG_ENDS_LEASES 3
#define STEP_NEEDS_STAMP 4
#define ABANDON_NEEDS_STAMP 5
#define FENCED_STOPS_PERMITS 6
#define PERMIT_NEEDS_A_GATEWAY 7
#define WRONG_IN_LOG 8

/* Situations. */
#define LEASED_ON_THE_NEW_PLAN 1
#define OLD_GATEWAY_DOUBTS 2

/* A group is selected by another plan's numbers, or a lease or a permit is given that the zone could know to be unproven;
 * a relay is loaded before its turn, or the way back is taken after one is. */
byte Unproven, Misplaced;

#define OLD 0
#define NEW 1
#define STAMP(plan) (RULE(STAMPS_DIFFER) -> (plan) + 1 : 1)

/* What a gateway has told the present leader. */
#define NOTHING 0
#define SOUND 1
#define WRONG 2
#define FENCED 3

typedef Relay {
	bit holds; /* the plan that is entered in it */
	bit plan, fenced, up; /* its gateway's */
	bit read; /* that has a reading which it believes, and may follow it with one write */
	bit logged; /* a leader of the present one's plan has been told of a wrong stamp, and none since of the right one */
	byte told
}

Relay relay[2];
#define R relay[r]
byte r;

bit leads; /* the leader's plan */
byte waves; /* that the deployment's folder shows as begun */

#define SHOWS(i, plan) (relay[i].up && STAMP(relay[i].holds) == STAMP(plan))
#define BELIEVES (SHOWS(r, R.plan) || !RULE(CHECK_THE_STAMP))
#define HEARD (R.up && R.plan == leads)
#define ANY(word) (relay[0].told == word || relay[1].told == word)
#define LOGGED (relay[0].logged || relay[1].logged)
#define MISSET (ANY(WRONG) || LOGGED && RULE(WRONG_IN_LOG))
/* The leader has waited for each gateway that can answer. */
#define CURRENT(i) (relay[i].told != NOTHING || !relay[i].up || relay[i].plan != leads)

/* A relay is loaded under a running gateway only if that is fenced, and so writes nothing. The steps wait for its last reading to grow old. */
inline operatorActs() {
	if
	:: waves == 0 && relay[0].fenced && relay[1].fenced -> waves = 1
	:: waves == 1 && (SHOWS(0, NEW) || !RULE(STEP_NEEDS_STAMP)) -> waves = 2
	:: waves == r + 1 && R.holds == OLD && (R.fenced || !R.up) && !ANY(SOUND) ->
		require(r == 0 || relay[0].holds == NEW, Misplaced);
		R.holds = NEW; R.read = 0
	:: waves = 0 /* the backup */
	:: waves == 0 && (SHOWS(0, OLD) && SHOWS(1, OLD) || !RULE(ABANDON_NEEDS_STAMP)) ->
		require(relay[0].holds == OLD && relay[1].holds == OLD, Misplaced)
	fi
}

inline gatewayActs() {
	if
	:: R.up = 0; R.read = 0; R.told = NOTHING
	:: !R.up -> R.up = 1; choose(R.plan, OLD, NEW); choose(R.fenced, 0, 1)
	:: R.up -> R.fenced = 1; R.read = 0; R.told = NOTHING
	:: HEARD && R.fenced -> R.told = FENCED
	:: HEARD && !R.fenced ->
		R.read = BELIEVES; R.told = (R.read -> SOUND : WRONG); R.logged = !R.read;
		reach(OLD_GATEWAY_DOUBTS, R.plan == OLD && !R.read)
	:: R.read -> require(R.holds == R.plan, Unproven); R.read = 0
	fi
}

inline leaderActs() {
	if
	:: relay[0].told = NOTHING; relay[1].told = NOTHING;
		if
		:: leads = 1 - leads; relay[0].logged = 0; relay[1].logged = 0
		:: skip
		fi
	:: R.told == SOUND && (!MISSET || !RULE(WRONG_ENDS_LEASES)) -> /* a lease */
		require(relay[1 - r].holds == leads || !relay[1 - r].logged, Unproven);
		require(relay[1 - r].holds == leads || relay[1 - r].told == NOTHING || relay[1 - r].told == FENCED, Unproven);
		reach(LEASED_ON_THE_NEW_PLAN, relay[0].holds == NEW && relay[1].holds == NEW)
	:: CURRENT(0) && CURRENT(1) && !MISSET && (!ANY(FENCED) || !RULE(FENCED_STOPS_PERMITS)) &&
		(ANY(SOUND) || ANY(FENCED) || !RULE(PERMIT_NEEDS_A_GATEWAY)) -> /* a permit */
		require(relay[0].holds == leads || relay[1].holds == leads, Unproven);
		require(relay[0].holds == leads || !relay[0].up || relay[0].plan != leads, Unproven)
	fi
}

init {
	do
	:: atomic {
		choose(r, 0, 1);
		if
		:: operatorActs()
		:: gatewayActs()
		:: leaderActs()
		fi;
		r = 0
	}
	od
}
