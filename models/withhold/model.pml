/* protocol/replica/withhold.go, and the alerts of protocol/site/report.go. A busy leader sends idle epochs at once only to one
 * follower, and a site does not alert a busy zone's followers at once. The other models allow for any late message, so this one
 * is only about what may wait. The third agent is sound, and answers within a tick. Timers count down, and ages up. */

#include "../common.pml"

#define REPAIR 2 /* after which an answer is late */
#define COMMIT_WITHIN 3
#define RUN 4
#define MOST 3 /* entries in a run */
#define ALERT 2

/* Rules. */
#define URGENT_GOES_TO_ALL 1
#define HEARTBEAT_SENDS_WITHHELD 2
#define WITHHELD_RUN_ENDS 3
#define WITHHOLD_ONLY_IF_PROMPT 4
#define HANDOVER_SENDS_WITHHELD 5
#define SUCCESSOR_GETS_ALL 6
#define WITHHELD_COUNTS_AS_STORED 7
#define LATE_ANSWER_ALERTS 8
#define LATE_CERTIFICATE_SENDS_WITHHELD 9

/* Situations. */
#define SEVERAL_GO_TOGETHER 1
#define THIRD_STANDS_IN 2

/* Waited: something takes longer than it may. Behind: an agent lacks more than it may. Homeless: a sound agent is taken not to keep up. */
byte Waited, Behind, Homeless;

/* The epoch in flight, how long it has flown, and how long it may. */
bit flight;
byte flown, allowed;
/* slow: the successor or the leader's disk does not answer in time. wasSlow: that was so for the last epoch. */
bit slow, wasSlow;
/* The run: how many entries it has, its age, and whether it is the successor's. beat is when the next heartbeat is due. */
byte withheld, age, beat;
bit ofSuccessor;
/* A site's rise is unanswered for so long. The leader may be dead. */
bit rise, alerted;
byte unanswered;

inline send() {
	reach(SEVERAL_GO_TOGETHER, withheld > 1);
	withheld = 0; age = 0; ofSuccessor = 0
}

inline propose(idle) {
	flight = 1; flown = 0; beat = 0;
	allowed = (idle && !wasSlow -> REPAIR + 1 : 1);
	when(!withheld && !RULE(SUCCESSOR_GETS_ALL), ofSuccessor = 1);
	withheld++;
	if
	:: !idle && RULE(URGENT_GOES_TO_ALL) -> send()
	:: wasSlow && RULE(WITHHOLD_ONLY_IF_PROMPT) -> send()
	:: (age >= RUN || withheld >= MOST) && RULE(WITHHELD_RUN_ENDS) -> send()
	:: else
	fi;
	wasSlow = slow
}

inline pass() {
	reach(THIRD_STANDS_IN, flight && wasSlow && !withheld && flown);
	when(flight && (!wasSlow || !withheld), flight = 0; flown = 0; beat = COMMIT_WITHIN);
	when(flight, flown++);
	require(!flight || flown < allowed, Waited);
	when(flown == REPAIR && RULE(LATE_CERTIFICATE_SENDS_WITHHELD), send());
	when(withheld, age++);
	require(age <= RUN + REPAIR + COMMIT_WITHIN && withheld <= MOST, Behind);
	when(beat == 1 && RULE(HEARTBEAT_SENDS_WITHHELD), send());
	DOWN(beat);
	when(rise && !alerted, unanswered++);
	require(unanswered <= ALERT, Waited);
	when(unanswered == ALERT && RULE(LATE_ANSWER_ALERTS), alerted = 1)
}

active proctype world() {
	do
	:: atomic {
		if
		:: true -> pass()
		:: slow = !slow
		:: !flight -> propose(true)
		:: !flight -> propose(false)
		:: !flight -> /* a handover, which needs the whole log at its heir */
			when(RULE(HANDOVER_SENDS_WITHHELD), send());
			require(!withheld, Waited)
		:: true -> require(!ofSuccessor, Behind) /* the leader dies */
		:: true -> require(!withheld || RULE(WITHHELD_COUNTS_AS_STORED), Homeless) /* it looks who keeps up */
		:: !rise -> rise = 1
		:: rise -> rise = 0; alerted = 0; unanswered = 0
		fi
	}
	od
}
