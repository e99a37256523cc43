/* protocol/zone/deferral.go. No deferral costs the tightest lease, and none follows another with no renewal between.
 * A tick is 50 ms. The switching model shows that any delay is safe: this one shows that it loses no lease. */

#include "../common.pml"

/* Rules. */
#define DEFERRAL_FITS_LEASE 1
#define DEFERRAL_FROM_LAST_WORD 2
#define DEFERRAL_AFTER_SETTLED 3

/* Situations. */
#define DEFERS_TWICE 1

/* LEASE is what is left after the write bound. A new leader takes CATCH_UP from its first question to its first renewal. */
#define LEASE 18
#define PERIOD 4
#define HEARTBEAT 3
#define LONGEST 8
#define SETTLED 20
#define SPARE (LEASE - 2 * PERIOD - CATCH_UP)
#define LENGTH (RULE(DEFERRAL_FITS_LEASE) -> MIN(LONGEST, SPARE / 2) : LONGEST)

byte Early, Stuck;

/* Zone 0 defers, and zone 1 never does. Both have the same deaths. */
byte lease[2] = LEASE, renewIn[2] = PERIOD, z;
/* All count ticks: since the last word of a leader, since its election, and of its term that its successor saw. */
byte silence, led = SETTLED, seen;
bool alive = true, owed; /* a deferral has not been followed by a renewal */
byte deaths, deferrals;

inline tick() {
	for (z : 0 .. 1) {
		DOWN(lease[z]);
		when(alive, DOWN(renewIn[z]));
		when(alive && renewIn[z] == 0, lease[z] = LEASE - PERIOD; renewIn[z] = PERIOD; owed = owed && z)
	}
	require(lease[0] > 0 || lease[1] == 0, Early);
	silence++;
	when(alive && led < SETTLED, led++)
}

inline elect() {
	renewIn[0] = CATCH_UP; renewIn[1] = CATCH_UP;
	if
	:: seen == SETTLED || !RULE(DEFERRAL_AFTER_SETTLED) ->
		renewIn[0] = CATCH_UP + LENGTH - RULE(DEFERRAL_FROM_LAST_WORD) * MIN(LENGTH, silence);
		when(renewIn[0] > CATCH_UP, require(!owed, Stuck); owed = true; deferrals++);
		reach(DEFERS_TWICE, deferrals == 2)
	:: else
	fi;
	alive = true; led = 0; seen = 0; silence = 0
}

active proctype world() {
end:
	do
	:: atomic { silence < HEARTBEAT + !alive -> tick(); z = 0 }
	:: atomic { alive && silence > 0 -> silence = 0; seen = led }
	:: atomic { alive && deaths < DEATHS -> alive = false; deaths++ }
	:: atomic { !alive && silence > 0 -> elect() }
	od
}
