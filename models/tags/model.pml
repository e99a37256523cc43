/* protocol/zone/tags.go, protocol/zone/lag.go and protocol/relay/repeat.go. A fast trip ends, and the head is to restore reclosing.
 * A crew may tag a second relay, whose front end shows that up to LAG late. Its events are lost, and its modem may die.
 * The head's writes may fail, and its node then repeats them. */

#include "../common.pml"

/* Rules. */
#define STEP_NEEDS_FRESH_TAGS 1
#define TAGS_OUTWAIT_THE_LAG 2
#define UNREAD_TAG_HOLDS 3
#define DOUBT_SHOWS_A_TAG 4
#define REPEAT_ONLY_IF_WANTED 5
#define CONFIRMING_OUTWAITS_THE_LAG 6

/* Situations. */
#define RESTORES 1

/* A step is granted under a tag that could have been known; a tag is read and not logged; a node writes what it has been told is unwanted;
 * an order is confirmed by a reading from before it. */
byte Reclosed, Dropped, Repeated, Stale;

#define LAG 2
#define SERVES 1
#define LAST_TICK 7
#define NEVER 99

byte now, dueAt = NEVER, taggedAt = NEVER, readAt = NEVER;
bit dead, doubted, logged, unread, granted, told, restored;

#define DUE (dueAt != NEVER)
#define KEPT (logged || unread)

active proctype world() {
	byte asOf;
end:	do
	:: atomic { now < LAST_TICK -> now++ }
	:: atomic { !DUE -> dueAt = now }
	:: atomic { taggedAt == NEVER -> taggedAt = now }
	:: atomic { dead = !dead }
	:: atomic { doubted = !doubted }
	:: atomic { DUE && dead && !logged -> /* the leader gives the relay up */
		if :: RULE(UNREAD_TAG_HOLDS) -> unread = 1 :: else -> readAt = now fi
	}
	:: atomic { !dead -> /* a reading, which has all that happened before asOf */
		choose(asOf, (now > LAG -> now - LAG : 0), now);
		when(taggedAt < asOf && (!doubted || RULE(DOUBT_SHOWS_A_TAG)), logged = 1);
		require(taggedAt >= asOf || logged, Dropped);
		if
		:: !doubted && DUE ->
			unread = 0;
			when(now >= dueAt + LAG || !RULE(TAGS_OUTWAIT_THE_LAG), readAt = now);
			when(now >= dueAt + LAG || !RULE(CONFIRMING_OUTWAITS_THE_LAG), require(asOf >= dueAt, Stale))
		:: else
		fi;
		asOf = 0
	}
	:: atomic { DUE && !KEPT && !granted && readAt != NEVER && (now <= readAt + SERVES || !RULE(STEP_NEEDS_FRESH_TAGS)) ->
		require(taggedAt >= dueAt && taggedAt + LAG + SERVES >= now, Reclosed);
		granted = 1
	}
	:: atomic { granted -> told = KEPT }
	:: atomic { granted && !restored && (!told || !RULE(REPEAT_ONLY_IF_WANTED)) ->
		require(!told, Repeated);
		restored = 1;
		reach(RESTORES, true)
	}
	od
}
