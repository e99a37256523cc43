/* A node and its device keep the leader's knowledge true, whatever it grants. The switching model
 * shows that true knowledge keeps pairs coordinated. */

#include "../common.pml"
#include "state.pml"
#include "device.pml"
#include "node.pml"

inline elect() { low = 1; high = DEFAULT; earliest = 0; lapse = LAPSE(HOLD); node.current = 0 }

/* A newer grant takes the place of one on its way, which might as well have arrived just before. */
inline grant() {
	printf("leader %d grants group %d for %d\n", term, g, until);
	grants[term - 1].group = g; grants[term - 1].deadline = until; grants[term - 1].sent = 1;
	node.current = 0;
	if
	:: g != 0 ->
		when(lapse == 0, low = DEFAULT; high = DEFAULT);
		low = MIN(low, g); high = MAX(high, g); lapse = MAX(lapse, LAPSE(until));
		when(g != DEFAULT, allowed[g] = MAX(allowed[g], lapse))
	:: else
	fi
}

/* The switching model has late reports. */
inline hear() {
	low = node.on; high = node.on;
	when(node.on != DEFAULT && node.assured > ALLOWANCE && node.doubt == 0, earliest = MAX(earliest, node.assured - ALLOWANCE));
	lapse = MIN(lapse, LAPSE(MAX(node.deadline, node.latest)))
}

inline tick() {
	tickDevice(); tickNode(); DOWN(earliest); DOWN(lapse);
	for (i : 0 .. TERMS - 1) { DOWN(grants[i].deadline) }
	for (i : 1 .. GROUPS - 1) { DOWN(allowed[i]) }
}

inline check() {
	if
	:: UP && !device.taken && device.group == DEFAULT -> require(high == DEFAULT || earliest == 0, Early)
	:: UP && !device.taken && device.group != DEFAULT ->
		require(allowed[device.group] > 0, Overstayed);
		require(low <= device.group && device.group <= high && lapse > 0, Unforeseen)
	:: else
	fi;
	reach(SUCCESSOR_RELIES, term == 2 && high < DEFAULT && earliest > 0);
	reach(BOOTS_WHILE_RELIED_ON, !UP && high < DEFAULT && earliest > 0)
}

active proctype world() {
	atomic {
		toDefault(); startNode(); elect(); i = 0;
		if
		:: device.dead = 1 /* its watchdog never worked, so it has no pass */
		:: skip
		fi
	}
	do
	:: atomic {
		if
		:: !MUST_FALL_BACK && !WRITE_DUE(writes[0]) && !WRITE_DUE(writes[1]) -> tick()
		:: deviceActs()
		:: nodeActs()
		:: choose(g, 0, GROUPS);
			when(g != 0, if :: until = T + W - 1 :: until = HOLD fi);
			when(g % DEFAULT == 0 || !device.dead || !RULE(NEEDS_PASS), grant())
		:: node.settled && (node.current || !RULE(ANSWER_IN_TERM) && node.follows != 0 && !grants[term - 1].sent) -> hear()
		:: term < TERMS -> term++; printf("a new leader is elected\n"); elect()
		fi;
		check();
		g = 0; until = 0; i = 0; ok = 0
	}
	od
}
