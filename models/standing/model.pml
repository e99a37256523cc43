/* protocol/zone/standing.go, ledger/standing.go and operator/register.go. Two orders for fast trip list one feeder: the first has a start and
 * an end, and is kept by a second zone too. The feeder has a switch, a hold and orders with no ID. A zone with no leader just takes no step.
 * Whatever an API has once sent may arrive at any later time, again and again, which covers any number of APIs and their stale readings.
 * This is what the orders come to. Whether a held feeder then follows is in callback. */

#include "../common.pml"

/* Rules. */
#define STANDING_OPPOSES_PLAIN 1
#define SAFEST_WINS 2
#define SWITCH_OUTRANKS_ORDERS 3
#define ORDER_WAITS 4
#define END_NEEDS_AGREEMENT 5
#define ANY_CLOCK_STARTS 6
#define START_IS_LOGGED 7
#define HOLD_PUTS_OFF_THE_END 8
#define END_IS_NOT_PASSED_ON 9
#define CANCELLING_IS_KEPT 10
#define LOGS_PASS_IT_ON 11
#define ORDER_IS_CARRIED 12
#define FOUND_MODE_STAYS 13
#define REPEAT_OUTDATES_CANCELLING 14
#define NEXT_ORDER_LETS_IT_END 15

/* Situations. */
#define FOLLOWED_AFTER_THE_API 1
#define ENDED_AFTER_A_LOST_LOG 2

/* Fast trip ends while an order for it stands; a switch loses its mode; normal is confirmed in fast trip;
 * with nothing left to happen, the feeder has not done as it should; an order acts after the feeder has logged its cancelling. */
byte Undone, Unproven, Misled, Unfollowed, Revived;

#define NONE 0
#define WAITING 1
#define STARTED 2
#define ENDED 3
#define CANCELLED 4

#define TIMED 0
#define START 1
#define END 2

byte time, clock; /* the true time, and what the feeder's leader reads */
bit sure = 1;

byte logged[2], kept; /* the feeder's log, and the other zone's note on the timed order */
bit plain, fast, held, serving, lost;
bit given[2], cancelled[2]; /* by people */
bit sends[2], sendsCancel[2]; /* on the way to the zones */
bit repeated; /* the second order has been given again after its cancelling, and the feeder has logged that */
bit restarted; /* the API that took the timed order has gone, with all that it had yet to deliver */

/* These only judge. */
bit followed[2], confirmed[2], plainWanted, mayEnd;

byte o;

#define STANDS(i) (logged[i] == WAITING || logged[i] == STARTED)
#define FOLLOWS (logged[TIMED] == STARTED && (RULE(START_IS_LOGGED) || MAX(clock, time) >= START) || logged[1] == STARTED)
#define OVER (clock >= END && (sure || !RULE(END_NEEDS_AGREEMENT)))
#define GUARDS (held && logged[TIMED] == STARTED && !(logged[1] == STARTED && RULE(NEXT_ORDER_LETS_IT_END)))
#define MAY_END (STANDS(TIMED) && OVER && !(GUARDS && RULE(HOLD_PUTS_OFF_THE_END)))
/* While clocks are in doubt, one of them is right. */
#define MAY_START (logged[TIMED] == WAITING && !MAY_END && MAX(clock, time) >= START && (sure || RULE(ANY_CLOCK_STARTS)))
#define OWES_ORDER (RULE(LOGS_PASS_IT_ON) && kept == WAITING && logged[TIMED] == NONE && !sends[TIMED])
#define OWES_CANCEL (RULE(LOGS_PASS_IT_ON) && (kept == CANCELLED || kept == ENDED && !RULE(END_IS_NOT_PASSED_ON)) && !sendsCancel[TIMED])
#define ARRIVING (sends[TIMED] && logged[TIMED] == NONE || sendsCancel[TIMED] && STANDS(TIMED))
#define AT_REST (!MAY_END && !MAY_START && !OWES_ORDER && !OWES_CANCEL && !ARRIVING)
#define SWITCH 2
#define GOAL (serving && (!fast || RULE(SWITCH_OUTRANKS_ORDERS)) -> SWITCH : fast)
#define PROTECTS(i) (followed[i] && !cancelled[i] && !(i == TIMED && mayEnd))

inline follow() { fast = FOLLOWS || plain }

inline afterAnEnd() {
	if
	:: RULE(SAFEST_WINS) -> follow()
	:: else -> fast = 0
	fi
}

inline judge() {
	mayEnd = mayEnd || time >= END && (!held || logged[1] == STARTED);
	followed[0] = followed[0] || logged[0] == STARTED;
	followed[1] = followed[1] || logged[1] == STARTED;
	require(fast || !PROTECTS(0) && !PROTECTS(1) && !plainWanted, Undone);
	require(!serving || GOAL == SWITCH, Unproven);
	require(!(confirmed[0] && STANDS(0)) && !(confirmed[1] && STANDS(1)), Revived);
	if
	:: AT_REST && kept == WAITING && time == START && !cancelled[TIMED] -> require(fast, Unfollowed)
	:: AT_REST && sure && time >= END && logged[1] == STARTED -> require(!STANDS(TIMED), Unfollowed)
	:: AT_REST && kept == CANCELLED -> require(!STANDS(TIMED), Unfollowed)
	:: else
	fi;
	reach(ENDED_AFTER_A_LOST_LOG, lost && followed[TIMED] && logged[TIMED] == ENDED && !fast);
	o = 0
}

inline loseTheLog() {
	lost = 1; held = 1; confirmed[0] = 0; confirmed[1] = 0;
	if
	:: /* An API or a disk remembers the orders. */
		when(!STANDS(0) || !RULE(ORDER_IS_CARRIED), logged[0] = NONE);
		when(!STANDS(1) || !RULE(ORDER_IS_CARRIED), logged[1] = NONE);
		plain = plain && FOLLOWS
	:: /* Nothing does. The hold asks for them, and the mode stays until a person orders another. */
		logged[0] = NONE; logged[1] = NONE; plain = 0;
		followed[0] = 0; followed[1] = 0; plainWanted = fast
	fi;
	when(!FOLLOWS && RULE(FOUND_MODE_STAYS), plain = fast);
	follow()
}

active proctype world() {
end:
	do
	:: atomic {
		if :: o = 0 :: o = 1 fi;
		if
		:: time < END -> time++; when(sure, clock = time); follow()
		:: sure = 0; choose(clock, 0, END); follow()
		:: sure = 1; clock = time; follow()
		:: held = !held
		:: serving || !fast -> serving = !serving

		:: !given[o] -> given[o] = 1; sends[o] = 1
		:: given[o] && !cancelled[o] -> cancelled[o] = 1; sendsCancel[o] = 1
		:: given[TIMED] && !restarted -> restarted = 1; sends[TIMED] = 0; sendsCancel[TIMED] = 0
		:: OWES_ORDER -> sends[TIMED] = 1
		:: OWES_CANCEL -> sendsCancel[TIMED] = 1

		:: sends[TIMED] && kept == NONE -> kept = WAITING
		:: sendsCancel[TIMED] && kept != ENDED -> kept = CANCELLED
		:: kept == WAITING && time >= END -> kept = ENDED

		:: sends[o] && logged[o] == NONE ->
			reach(FOLLOWED_AFTER_THE_API, o == TIMED && restarted);
			logged[o] = (serving && !RULE(ORDER_WAITS) -> ENDED : (o == TIMED -> WAITING : STARTED));
			follow()
		:: cancelled[1] && !repeated -> repeated = 1; cancelled[1] = 0; confirmed[1] = 0; logged[1] = STARTED; follow()
		:: sendsCancel[o] && logged[o] < ENDED && !(o == 1 && repeated && RULE(REPEAT_OUTDATES_CANCELLING)) ->
			when(logged[o] != NONE || RULE(CANCELLING_IS_KEPT), logged[o] = CANCELLED);
			confirmed[o] = 1;
			afterAnEnd()
		:: MAY_START -> logged[TIMED] = STARTED; follow()
		:: MAY_END -> logged[TIMED] = ENDED; afterAnEnd()

		:: !serving -> plain = 1; plainWanted = 1; follow()
		:: !FOLLOWS || !RULE(STANDING_OPPOSES_PLAIN) -> plain = 0; plainWanted = 0; follow(); require(!fast, Misled)
		:: !lost && !serving -> loseTheLog()
		fi;
		judge()
	}
	od
}
