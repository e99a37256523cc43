/* site/abstain.go: a site with no device is never free while a promise that one of its lives reported still runs,
 * whichever copy of its memory each life is given. */

#include "../common.pml"

/* Rules. */
#define ABSTAIN 1
#define ABSTAIN_FROM_START 2
#define ABSTENTION_ENDS 3
#define SAME_CLOCK 4

/* Situations. */
#define FREED_SOONER 1

byte Invalid;

/* Every time is the ticks that are left until it. */
#define PROMISE 4
#define ABSTAIN_FOR 2
#define COPIES 3

typedef Copy { byte end, until; bit foreign }
Copy stored[COPIES];

/* relied is the end of the last promise that any life has reported. */
byte relied, deadline = PROMISE, until, c;

inline tick() {
	DOWN(relied); DOWN(deadline); DOWN(until);
	for (c : 0 .. COPIES - 1) { DOWN(stored[c].end); DOWN(stored[c].until) }
}

/* Any copy may be kept for ever, and a write may be lost. */
inline store() {
	until = ABSTAIN_FOR;
	if
	:: choose(c, 0, COPIES - 1); stored[c].end = deadline; stored[c].until = until; stored[c].foreign = false
	:: skip
	fi
}

inline start() {
	choose(c, 0, COPIES - 1);
	deadline = PROMISE;
	until = (RULE(ABSTAIN_FROM_START) -> ABSTAIN_FOR : stored[c].until);
	when((stored[c].until > 0 || !RULE(ABSTENTION_ENDS)) && !stored[c].foreign, deadline = stored[c].end);
	reach(FREED_SOONER, deadline == 0)
}

/* The stored times mean anything on the next boot's clock. */
inline reboot() {
	for (c : 0 .. COPIES - 1) {
		stored[c].foreign = RULE(SAME_CLOCK);
		stored[c].end = 0; stored[c].until = ABSTAIN_FOR
	}
	skip
}

active proctype world() {
	do
	:: atomic {
		if
		:: tick()
		:: deadline = PROMISE /* a renewal */
		:: until == 0 || !RULE(ABSTAIN) -> relied = MAX(relied, deadline) /* a report */
		:: store()
		:: start()
		:: reboot(); start()
		fi;
		require(deadline >= relied, Invalid);
		c = 0
	}
	od
}
