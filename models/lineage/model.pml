/* protocol/replica/lineage.go. The agents' disks are put back while a witness is out of reach, and the zone goes on.
 * The agents are one log, which has each epoch's term and its leader's boot. Nothing is only in an agent's memory but
 * that the log is as it was found, so any restart of theirs is an election. The witness has stored what it has seen. */

#include "../common.pml"

/* Rules. */
#define END_IN_LOG 1
#define EVERY_REIGN_IN_LOG 2
#define REIGN_NAMES_BOOT 3
#define WITNESS_TELLS_BEFORE 4

/* Situations. */
#define BORNE_OUT 1

/* Verdicts: the zone goes on without what the witness has seen; it stops though it has that. */
byte EntryLost, Stuck;

#define EPOCHS 5
#define BOOTS 5

typedef Epoch { byte term, boot; bit reign, found }
Epoch log[EPOCHS + 1];
byte last = 1, image = 1, boots = 1;
bit asFound, tracing, imageTraces;

typedef Progress { byte term, epoch, boot }
Progress seen;

/* Scratch, zero between steps. */
byte i;
bit lacks, lost;

inline append() { last++; log[last].term = log[last - 1].term; log[last].boot = log[last - 1].boot }

inline elect() {
	choose(i, 1, 2);
	append(); boots++;
	log[last].term = log[last].term + i; log[last].boot = boots;
	log[last].found = asFound && RULE(END_IN_LOG);
	log[last].reign = asFound || tracing && RULE(EVERY_REIGN_IN_LOG);
	tracing = tracing || asFound; asFound = 0
}

inline putBack() {
	do
	:: last > image -> log[last].term = 0; log[last].boot = 0; log[last].reign = 0; log[last].found = 0; last--
	:: else -> break
	od;
	tracing = imageTraces; asFound = 1
}

inline follow() { seen.term = log[last].term; seen.epoch = last; seen.boot = log[last].boot }

inline judge() {
	for (i : 2 .. last) {
		if
		:: seen.term <= log[i - 1].term -> lacks = lacks || log[i].found && seen.epoch > i - 1
		:: else -> lacks = lacks || log[i].reign && (seen.term < log[i].term || seen.term == log[i].term && seen.boot != log[i].boot && RULE(REIGN_NAMES_BOOT))
		fi
	}
}

/* A grant may reach it before the question does. */
inline hear() {
	lost = seen.epoch > last || log[seen.epoch].boot != seen.boot;
	lacks = seen.term > log[last].term;
	if
	:: true -> judge()
	:: !lacks -> when(RULE(WITNESS_TELLS_BEFORE), judge()); follow(); judge()
	fi;
	require(lacks || !lost, EntryLost);
	require(lost || !lacks, Stuck);
	reach(BORNE_OUT, tracing && !lacks);
	for (i : 1 .. last) { when(i > image || !imageTraces, log[i].reign = 0; log[i].found = 0) };
	tracing = 0; follow()
}

active proctype world() {
	log[1].term = 1; log[1].boot = 1; follow();
	do
	:: atomic {
		if
		:: !asFound && last < EPOCHS -> append()
		:: last < EPOCHS && boots < BOOTS -> elect()
		:: image = last; imageTraces = tracing
		:: asFound = 1
		:: true -> putBack()
		:: !asFound -> hear()
		fi;
		i = 0; lacks = 0; lost = 0
	}
	od
}
