/* protocol/zone/withheld.go. Timers count ticks down.
 *
 * As in the rights model, a right is only the time for which a node may write. An entry has the length of rights, and may withhold
 * them from the node that serves. It then says what is left of those that were given. A leader counts that from when its agent got
 * the entry, which at the worst is as it was proposed. The last leader never learns that it is deposed.
 *
 * A majority may restart on disks from any earlier time, and elect an agent that was cut off then and has run on. */

#include "../common.pml"

#define SHORTEST 2
#define LONGEST 3
#define TERMS 3

/* Rules. */
#define WITHHELD_FROM_THE_PROPOSAL 1
#define WITHHELD_UNTIL_CERTIFIED 2
#define LEFT_COVERS_EARLIER_TERMS 3
#define WAIT_OUT_WHAT_IS_LEFT 4
#define RECOVERY_WAITS_AGAIN 5

/* Situations. */
#define THIRD_LEADER_NEED_NOT_WAIT 1
#define TAKES_OVER_ON_OLD_DISKS 2

/* A stint ends while its node may write. */
byte TwoWriters;

/* left goes on falling wherever the entry is kept. */
typedef Entry { bit withheld; byte left, length = SHORTEST }
Entry logged, flight, disks;
bit flying, rolledBack;

/* The leader waits for ends. own is the same for the rights that it has given itself, and age is its term's, up to SHORTEST. */
byte term = 1, ends, own, age;

/* The node may write for right, and the deposed leader can still give it oldLeft. */
byte right, oldLeft;

/* What is left of a whole right since an agent last recovered. */
byte recovery;

#define LENGTH (flying -> MIN(flight.length, logged.length) : logged.length)
#define IN_FLIGHT (flying && flight.withheld && RULE(WITHHELD_FROM_THE_PROPOSAL))
#define IN_LOG (logged.withheld && (RULE(WITHHELD_UNTIL_CERTIFIED) || !flying || flight.withheld))
#define MAY_GIVE (!IN_FLIGHT && !IN_LOG)
#define LEFT (RULE(WAIT_OUT_WHAT_IS_LEFT) -> logged.left : 0)

inline copy(to, from) { to.withheld = from.withheld; to.left = from.left; to.length = from.length }

inline land() { flying = 0; flight.withheld = 0; flight.left = 0; flight.length = SHORTEST }

inline propose() {
	flying = 1;
	choose(flight.withheld, 0, 1);
	when(flight.withheld, flight.left = (RULE(LEFT_COVERS_EARLIER_TERMS) -> ends : own));
	choose(flight.length, SHORTEST, LONGEST);
	flight.length = MAX(flight.length, ends)
}

inline elect() {
	oldLeft = MAX(oldLeft, (MAY_GIVE -> LENGTH : 0));
	if
	:: flying -> copy(logged, flight)
	:: skip
	:: disks.length >= MAX(right, oldLeft) -> copy(logged, disks); rolledBack = 1; when(RULE(RECOVERY_WAITS_AGAIN), recovery = logged.length)
	fi;
	land(); term++; own = 0; age = 0;
	ends = (logged.withheld -> MIN(logged.length, MAX(LEFT, recovery)) : logged.length)
}

inline tick() {
	DOWN(right); DOWN(oldLeft); DOWN(ends); DOWN(own); DOWN(recovery); DOWN(logged.left); DOWN(flight.left); DOWN(disks.left);
	when(age < SHORTEST, age++)
}

active proctype world() {
	do
	:: atomic {
		if
		:: tick()
		:: term < TERMS -> elect()
		:: copy(disks, logged)
		:: MAY_GIVE -> right = MAX(right, LENGTH); ends = MAX(ends, LENGTH); own = MAX(own, LENGTH)
		:: right = MAX(right, oldLeft)
		:: !flying -> propose()
		:: flying -> copy(logged, flight); land()
		:: !flying && !ends ->
			require(right == 0 && oldLeft == 0, TwoWriters);
			reach(THIRD_LEADER_NEED_NOT_WAIT, term == 3 && age == 0 && !rolledBack);
			reach(TAKES_OVER_ON_OLD_DISKS, rolledBack && logged.withheld)
		fi
	}
	od
}
