/* protocol/zone/owed.go, briefing.go, inquiry.go and lastcall.go, and hosting/control/standing/register.go and warn.go.
 * A feeder follows an order for fast trip. A second is given to replace it, and only then
 * is the first cancelled, or its time up. Other zones keep what the feeder misses. It may lose its leader at any time, and once be restored from a backup.
 * It may also miss the order under a leader: its log is full, its agents are out of reach, or it is cut off too briefly to notice.
 * One node stands for those of its relays. It may restart at any time, unless it alone knows of an order that was missed so. */

#include "../common.pml"

/* Rules. */
#define OWED_GOES_TOGETHER 1
#define GAP_PUTS_OFF_THE_END 2
#define GAP_IS_LOGGED 3
#define LOST_LOG_PUTS_OFF_CANCELLINGS 4
#define NODES_ARE_WARNED 5
#define WITNESS_PREDATES_THE_GAP 6
#define FIRST_GAP_COUNTS 7
#define OUTAGE_WAITS_FOR_AN_API 8
#define END_MAKES_A_LAST_CALL 9
#define ANSWER_OUTWAITS_A_BRIEF_CUT 10
#define END_MAKES_ROOM_FIRST 11
#define BRIEFING_QUOTES_ITS_GAP 12
#define LATE_BRIEFING_MAKES_A_LAST_CALL 13

/* Situations. */
#define ENDED_AFTER_A_GAP 1
#define CLEARED_WITH_NO_API 2

/* The feeder leaves fast trip. */
byte Undone;

bit first = 1, second, unbriefed, lostLog; /* the feeder's log */
bit led = 1, hadGap, restored;
bit given, kept, cancelled, timeUp;
/* The node has taken up an epoch since its start and its last warning. It had done so before the gap that is logged. */
bit follows = 1, predates;
/* The gap has been a long one, in which the APIs lost the node too. */
bit outage;
/* The log has room for one order. The node has a warning of one that a leader has missed. */
bit crowded, warned;
/* The network holds up a briefing from before the second order. The zone has had a gap since, or a last call has found a warning. */
bit heldUp, outdated;

#define LACKS (warned && !second)

active proctype world() {
	choose(crowded, 0, 1);
end:
	do
	:: atomic {
		if
		:: led -> led = 0
		:: !led ->
			when(!unbriefed || !RULE(FIRST_GAP_COUNTS), predates = follows);
			led = 1; hadGap = 1; outdated = 1; unbriefed = RULE(GAP_PUTS_OFF_THE_END)
		:: led -> follows = 1
		:: !led -> outage = 1
		:: follows = 0; predates = 0
		:: led -> unbriefed = unbriefed && RULE(GAP_IS_LOGGED) /* an election with no gap */
		:: given && !restored && !crowded -> restored = 1; first = 1; second = 0; lostLog = 1; choose(kept, 0, kept)
		:: lostLog && led -> second = 1; lostLog = 0 /* a person brings the orders up to date */

		:: !given ->
			given = 1; kept = 1; second = led && !crowded; warned = crowded;
			when(!led && !outage && RULE(NODES_ARE_WARNED), follows = 0; predates = 0)
		:: !given && led -> given = 1; kept = 1; warned = RULE(ANSWER_OUTWAITS_A_BRIEF_CUT)
		:: given -> cancelled = 1
		:: given -> timeUp = 1

		:: led ->
			second = second || kept && !(crowded && first); unbriefed = 0;
			when(timeUp && !lostLog, first = 0; second = second || kept && RULE(END_MAKES_ROOM_FIRST))
		:: led && unbriefed && !given -> heldUp = 1; outdated = 0
		:: led && timeUp && LACKS -> unbriefed = 1; outdated = 1
		:: led && unbriefed && heldUp && !(outdated && RULE(BRIEFING_QUOTES_ITS_GAP)) ->
			unbriefed = 0;
			when(timeUp && !lostLog && !RULE(LATE_BRIEFING_MAKES_A_LAST_CALL), first = 0)
		:: led && unbriefed && !LACKS && !(outage && RULE(OUTAGE_WAITS_FOR_AN_API)) && (RULE(WITNESS_PREDATES_THE_GAP) -> predates : follows) -> reach(CLEARED_WITH_NO_API, first); unbriefed = 0
		:: led && cancelled && !(lostLog && RULE(LOST_LOG_PUTS_OFF_CANCELLINGS)) ->
			first = 0;
			second = second || kept && RULE(OWED_GOES_TOGETHER)
		:: led && timeUp && !unbriefed && !lostLog && !(LACKS && RULE(END_MAKES_A_LAST_CALL)) -> reach(ENDED_AFTER_A_GAP, first && hadGap); first = 0
		fi;
		require(first || second, Undone)
	}
	od
}
