/* protocol/zone/standing.go, hosting/control/standing/waivers.go and hosting/ready/modes.go. A feeder has an order for fast trip while its
 * substation's plan is changed. Its relays may or may not have to be loaded. The change may be abandoned and begun again. */

#include "../common.pml"

/* Rules. */
#define WAIVER_OUTRANKS_ORDERS 1
#define WAIVER_KEEPS_ORDERS 2
#define NEW_PLAN_ENDS_A_WAIVER 3
#define ABANDONING_ENDS_A_WAIVER 4
#define WAIVER_SPARES_KEPT_MODES 5
#define KEPT_MODE_IS_PROVEN 6
#define LOADING_READS_THE_GROUPS 7
#define LOST_LOG_SUSPENDS_A_WAIVER 8

/* Goals. */
#define RELOADED_AND_BACK 1
#define KEPT_THROUGHOUT 2

#define IDLE 0
#define BEGUN 1
#define STOPPING 2 /* step 1 is taken, and the agents still run */
#define STOPPED 3
#define LOADING 4
#define DONE 5

bit Unproven, Undone, Unfollowed;

byte step;
bit loads;   /* one of its own relays must be loaded */
bit suits;   /* its fast trip is safe on the grid meanwhile */
bit ordered = 1, fast = 1;
bit sent;    /* a waiver is on its way, and may arrive at any time */
bit waived;  /* the log has one */
bit word;    /* an operator has ever given one */
bit left;
bit restored; /* a backup has brought a waiver back to a feeder in fast trip, and no person has looked since */

#define KEPT (!loads && (suits || !RULE(KEPT_MODE_IS_PROVEN)))
#define RUNS (step != STOPPED && step != LOADING)
#define WAIVES (waived && !(restored && RULE(LOST_LOG_SUSPENDS_A_WAIVER)))
#define GOAL (ordered && !(WAIVES && RULE(WAIVER_OUTRANKS_ORDERS)))
#define LAPSES (waived && step == DONE && RULE(NEW_PLAN_ENDS_A_WAIVER))
/* No API need run after the last step. */
#define CANCELLED (waived && step == IDLE && RULE(ABANDONING_ENDS_A_WAIVER))

init {
	choose(loads, 0, 1); choose(suits, 0, 1);
	do
	:: atomic {
		if
		:: step == IDLE -> step = BEGUN
		:: step != IDLE && step != DONE && (!KEPT || !RULE(WAIVER_SPARES_KEPT_MODES)) -> sent = 1; word = 1
		:: RUNS && waived -> waived = 0 /* a person cancels it */
		:: RUNS && fast && word -> step = BEGUN; waived = 1; sent = 0; restored = 1
		:: restored = 0
		:: step == BEGUN && fast == GOAL && (!fast || KEPT) -> step = STOPPING
		:: step == STOPPING -> step = STOPPED
		:: step == STOPPED && (!fast || KEPT || !RULE(LOADING_READS_THE_GROUPS)) -> step = LOADING
		:: step == LOADING -> require(!fast || !loads && suits, Unproven); step = DONE
		:: step != LOADING && step != DONE -> step = IDLE
		:: RUNS && sent -> sent = 0; waived = 1; restored = 0; ordered = ordered && RULE(WAIVER_KEEPS_ORDERS)
		:: LAPSES || CANCELLED -> waived = 0
		:: RUNS && !LAPSES && fast != GOAL ->
			fast = GOAL; left = 1;
			require(fast || word && !restored && (loads || !suits), Undone)
		:: RUNS && !LAPSES && !CANCELLED && fast == GOAL -> /* nothing more happens unaided */
			require(fast || step != IDLE && step != DONE, Unfollowed);
			require(!fast || !WAIVES, Unfollowed);
			reach(RELOADED_AND_BACK, step == DONE && loads);
			reach(KEPT_THROUGHOUT, step == DONE && !left)
		fi
	}
	od
}
