/* protocol/zone/rights.go, and the vacancy in protocol/zone/stints.go. Timers count ticks down.
 *
 * The standby model has the writes and the messages, with rights of one length. Here a right is only the time for which a node may
 * write, on any grant that it has or may yet get. The network changes, any leader may or may not know of the standby, a reload may
 * change that within a term, and the log may be lost. The last leader never learns that it is deposed. */

#include "../common.pml"

#define SHORTEST 1
#define LONGEST 3
#define FOR_EVER 9
#define TERMS 3

/* Rules. */
#define EVERY_MOVE_EXPIRES 1
#define RIGHT_FROM_A_MAJORITY 2
#define LENGTH_IN_LOG_FIRST 3
#define WAIT_OUT_LOGGED_LENGTH 4
#define LENGTH_FALLS_LAST 5
#define NEW_LOG_WAITS_FOR_BOTH 6
#define TWIN_IS_REMEMBERED 7
#define LENGTH_FOLLOWS_THE_TRIP 8
#define FOLDER_KEEPS_A_REMOVED_STANDBY 9

/* Situations. */
#define ADDED_BESIDE_A_DEAD_NODE 1
#define SHORT_AGAIN 2

/* The leader believes one node's reading while the other may write; it rests with rights that are too short for the network. */
byte TwoWriters, Stuck;

#define NONE 2

/* The length that the network calls for. */
byte needed = SHORTEST;

/* The log. unknown is set in a new one, until its relay has been read. */
byte server = NONE, logged = SHORTEST;
bit unknown, wasLong;

/* The leader. flight is the length in an entry on its way, or 0. ends and over are what is left of its two waits. */
byte term = 1, flight, ends, over;
bit configured, answered[2];

/* The deposed leader, with what is left of the longest right that it can give. */
byte oldServer = NONE, oldLeft;

/* The nodes. Once one follows the present leader, it takes nothing from the last. The first remembers a twin, and may wait for that. */
byte right[2], quiet;
bit follows[2], hasTwin, alone = 1;

/* counts says that the agents' folders count a removed standby. toldOfTwin is set once the first node has heard that from this log. */
bit counts, toldOfTwin;

/* Scratch, zero between steps. */
byte n;

#define VACANT (configured && server == NONE)
#define SOLE (!configured && server == NONE)
#define SERVING (SOLE -> 0 : server)
#define SOLE_RIGHT (RULE(EVERY_MOVE_EXPIRES) -> LONGEST : FOR_EVER)
#define BOUND (flight -> MIN(flight, logged) : logged)
#define LENGTH (RULE(LENGTH_IN_LOG_FIRST) -> MIN(needed, BOUND) : needed)
#define UNBOUNDED (!answered[0] || (unknown && !answered[1] && RULE(NEW_LOG_WAITS_FOR_BOTH)))
#define MAY_RAISE (needed > logged && server != NONE && RULE(LENGTH_FOLLOWS_THE_TRIP))
#define IS_READ (SERVING != NONE && follows[SERVING] && (SOLE -> alone && !quiet : 1))

inline vacate() { answered[0] = 0; answered[1] = 0; over = LONGEST }

inline elect() {
	oldServer = SERVING; oldLeft = (SOLE -> SOLE_RIGHT : LENGTH);
	if
	:: flight -> logged = flight
	:: skip
	:: counts || (hasTwin && !alone) || (!right[1] && oldServer != 1) ->
		server = NONE; logged = SHORTEST; unknown = 1; toldOfTwin = 0 /* the log is lost */
	fi;
	term++; flight = 0; follows[0] = 0; follows[1] = 0; vacate();
	ends = (RULE(WAIT_OUT_LOGGED_LENGTH) -> logged : SHORTEST);
	choose(n, 0, 1); configured = n
}

/* The serving node hears its leader. */
inline hear() {
	n = SERVING; follows[n] = 1;
	when(SOLE && !alone && unknown && hasTwin && RULE(TWIN_IS_REMEMBERED), quiet = LONGEST);
	when(SOLE && unknown && counts && !toldOfTwin && RULE(FOLDER_KEEPS_A_REMOVED_STANDBY), toldOfTwin = 1; quiet = LONGEST);
	when(n == 0, alone = SOLE; hasTwin = !SOLE || (hasTwin && unknown))
}

inline tick() {
	when(right[0] != FOR_EVER, DOWN(right[0]));
	DOWN(right[1]); DOWN(ends); DOWN(over); DOWN(quiet);
	when(RULE(RIGHT_FROM_A_MAJORITY) && oldLeft != FOR_EVER, DOWN(oldLeft))
}

#define CALL(i) \
	:: !SOLE && server != i -> answered[i] = 1; follows[i] = 1; right[i] = 0; when(i == 0, hasTwin = 1; alone = 0; quiet = 0; toldOfTwin = 0)

active proctype world() {
	choose(counts, 0, 1);
	do
	:: atomic {
		if
		:: tick()
		:: choose(needed, SHORTEST, LONGEST)
		:: term < TERMS && !oldLeft -> elect()
		:: !flight -> configured = !configured; when(server == NONE, vacate())
		CALL(0)
		CALL(1)
		:: SERVING != NONE -> hear()
		:: SOLE -> right[0] = SOLE_RIGHT
		:: server != NONE -> right[server] = MAX(right[server], LENGTH); ends = MAX(ends, LENGTH)
		:: oldServer != NONE && !follows[oldServer] -> right[oldServer] = MAX(right[oldServer], oldLeft)

		:: !flight && MAY_RAISE -> flight = needed; wasLong = 1
		:: !flight && needed < logged && (ends <= needed || !RULE(LENGTH_FALLS_LAST)) -> flight = needed
		:: flight -> logged = flight; flight = 0; reach(SHORT_AGAIN, wasLong && logged == SHORTEST)
		:: !flight && !MAY_RAISE && server != NONE -> n = LENGTH; require(n >= needed, Stuck)

		:: VACANT && !ends && (!UNBOUNDED || !over) ->
			server = (answered[1] && !answered[0] -> 1 : 0); reach(ADDED_BESIDE_A_DEAD_NODE, server == 1 && !unknown)
		:: server != NONE && !ends && (configured || server == 1) -> server = 1 - server /* for any reason, or none */
		:: server == 0 && !configured && follows[0] && !alone -> server = NONE
		:: IS_READ -> n = 1 - SERVING; require(right[n] == 0, TwoWriters); unknown = 0
		fi;
		n = 0
	}
	od
}
