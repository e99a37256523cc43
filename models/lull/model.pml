/* protocol/zone/lull.go. A busy leader puts its whole steps off. The other models allow for any slow leader, so this one is
 * only about what may wait. Time passes only once the leader has taken the step that is due. Timers count down.
 * protocol/agent/errands.go. A step that follows only errands is short: it shows the zone as the last whole step left it. */

#include "../common.pml"

#define TICK 3
#define WATCHFUL 2
#define FURTHEST 7 /* ahead that anything is set for */
#define NEVER 99

/* Rules. */
#define LULL_ENDS_WITH_ITS_TICK 1
#define NEWS_ENDS_A_LULL 2
#define WATCHFUL_AFTER_NEWS 3
#define LULL_ONLY_AT_REST 4
#define LULL_ENDS_FOR_A_TIMED_ORDER 5
#define SITES_ARE_ANSWERED_IN_A_LULL 6
#define SHORT_ONLY_AFTER_ERRANDS 7
#define SHORT_ONLY_BEFORE_THE_ALARM 8
#define SHORT_ONLY_IF_NO_MORE_THAN_READS_WAIT 9
#define HURRY_IN_A_LULL_MAKES_A_WHOLE_STEP 10

/* Situations. */
#define POLL_WAITS 1
#define LULL_SPANS_TICKS 2
#define SHORT_IN_A_CHANGE 3

/* Waited: time passes though something that cannot wait is due. Overslept: anything else outlasts its tick.
 * Stale: a short step shows the zone without what a whole one would have taken in. */
byte Waited, Overslept, Stale;

/* phase is how far the tick has gone. */
byte phase;

/* What is due in so long. alarm stands for polls and repeats, and for the renewals and moves of a zone that is not at rest. */
byte alarm = NEVER, order = NEVER;
/* What has come: news, a site's report that moves nothing, or a relay's usual answer. Some news calls for such an answer, by calledFor. */
bit news, report, answer, awaited, moving;
byte calledFor;

/* The leader waits for a majority's confirmation, and that has come. */
bit wanted, confirmed;

/* The leader. stepDue is set by any input. Since the last step, an errand or another input has come, or its time. */
byte until, watchful;
bit stepDue = 1, errand, other, timed = 1;
/* allowed is set by a whole step that lets the next ones be short. cutShort is set once a read has ended a lull. */
bit allowed, cutShort;

/* Scratch, zero between steps. */
byte pick;

#define TICK_END(at) ((at) == NEVER -> NEVER : (at) + (TICK - (phase + (at)) % TICK) % TICK)
#define MAY_BE_SHORT (errand && allowed && (!other || !RULE(SHORT_ONLY_AFTER_ERRANDS)) && (!timed || !RULE(SHORT_ONLY_BEFORE_THE_ALARM)) && \
	(!cutShort || !RULE(HURRY_IN_A_LULL_MAKES_A_WHOLE_STEP)))
#define RUN(timer) when(timer != NEVER, DOWN(timer))

inline wholeStep() {
	if
	:: news || order == 0 -> moving = 1
	:: news -> calledFor = WATCHFUL
	:: !news && order != 0 -> moving = 0
	:: !news && order != 0
	fi;
	when(order == 0, order = NEVER);
	when(news && order == NEVER, choose(order, 1, FURTHEST));
	when(alarm == 0 || alarm == NEVER, choose(alarm, 1, FURTHEST));
	news = 0; report = 0; answer = 0; awaited = 0; until = 0; confirmed = 0; cutShort = 0;
	if
	:: moving -> wanted = 1
	:: true
	fi;
	allowed = !wanted || !RULE(SHORT_ONLY_IF_NO_MORE_THAN_READS_WAIT);
	if
	:: (!watchful || !RULE(WATCHFUL_AFTER_NEWS)) && (!moving || !RULE(LULL_ONLY_AT_REST)) ->
		until = TICK_END(alarm);
		when(RULE(LULL_ENDS_FOR_A_TIMED_ORDER), until = MIN(until, order));
		reach(LULL_SPANS_TICKS, until > TICK)
	:: true /* the loop is not busy */
	fi
}

inline step() {
	stepDue = 0;
	if
	:: MAY_BE_SHORT ->
		require(!news && (until || (alarm != 0 && order != 0)), Stale);
		reach(SHORT_IN_A_CHANGE, moving)
	:: !MAY_BE_SHORT && until ->
		pick = TICK_END(1);
		when(RULE(LULL_ENDS_WITH_ITS_TICK), until = MIN(until, pick));
		when(RULE(SITES_ARE_ANSWERED_IN_A_LULL), report = 0)
	:: else -> wholeStep()
	fi;
	errand = 0; other = 0; timed = 0
}

inline pass() {
	require(!news && !report && !awaited && !confirmed && order != 0 && (alarm != 0 || !moving), Waited);
	require(phase != 0 || alarm != 0, Overslept);
	reach(POLL_WAITS, alarm == 0);
	phase = (phase + 1) % TICK;
	stepDue = until == 1 || (!until && (alarm == 1 || order == 1));
	timed = stepDue;
	require(phase != 0 || !answer || stepDue, Overslept);
	DOWN(until); DOWN(watchful); DOWN(calledFor); RUN(alarm); RUN(order)
}

active proctype world() {
	do
	:: atomic {
		if
		:: stepDue -> step()
		:: !stepDue -> pass()
		:: news = 1; other = 1; stepDue = 1; when(RULE(NEWS_ENDS_A_LULL), until = 0; watchful = WATCHFUL)
		:: report = 1; other = 1; stepDue = 1
		:: answer = 1; other = 1; stepDue = 1; awaited = awaited || calledFor
		:: errand = 1; stepDue = 1
		:: errand = 1; stepDue = 1; cutShort = cutShort || until; until = 0; watchful = WATCHFUL /* a read in a hurry */
		:: wanted && !until -> wanted = 0; confirmed = 1; errand = 1; stepDue = 1
		fi;
		pick = 0
	}
	od
}
