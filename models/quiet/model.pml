/* protocol/zone/quiet.go and protocol/relay/quiet.go. A leader keeps asking a node about a quiet relay, and now and then wants it read afresh.
 * Grants and reports may be late or lost. A person changes the relay's group, its event may be lost in an overflow, and its modem may die.
 * A reading is one step, so time passes only between steps. */

#include "../common.pml"

/* Rules. */
#define ROUTINE_ONLY_ONCE_ANSWERED 1
#define OTHER_GRANTS_READ 2
#define NEW_LEADER_WANTS_A_READING 3
#define ROUTINE_SPARES_THE_RELAY 4
#define NODE_POLLS 5
#define EVENT_BRINGS_A_READING 6
#define AGE_IS_THE_READINGS 7
#define MISSED_ENDS_THE_STAY 8

/* Situations. */
#define BELIEVES_AN_OLD_GROUP 1
#define ANSWERED_BY_A_ROUTINE_GRANT 2

/* The leader takes a reading for newer than its wish; the age that it shows is too small; the record vouches for a time in which the relay was away;
 * the node believes a reading for too long, or after an event; it reads with no cause. */
byte Stale, Misdated, Misvouched, Unnoticed, Unfollowed, Overread;

#define WATCH 2
#define LAST_TICK 4
#define GRANTS 4
#define CHANGES 2

byte now;
/* The relay's group is its count of changes, modulo 2. stirred is its memory of an event, which an overflow keeps. */
byte changes;
bit dead, stirred, event;
/* The node's last reading: the count that it saw, and when. stay is the count with which the present stay began. */
byte seen, readAt, stay, answered;
bit unsure;
/* One grant and one report may be on their way. */
byte grant, report, reportSeen, reportReadAt, reportDated;
bit routine, reportUnsure;
/* The leader. wish is the count when it last wanted a reading, and believed is that of the reading which it has. */
byte number, wanted, heard, wish, believed, floor;
bit replaced;

inline read() {
	if
	:: dead -> unsure = 1
	:: else ->
		when(unsure || changes % 2 != seen % 2 || (stirred && RULE(MISSED_ENDS_THE_STAY)), stay = changes);
		require(stay == changes, Misvouched);
		seen = changes; unsure = 0; stirred = 0
	fi;
	readAt = now
}

active proctype world() {
end:	do
	:: atomic { now < LAST_TICK ->
		when(event && RULE(EVENT_BRINGS_A_READING), read());
		require(!event || unsure || seen == changes, Unfollowed);
		event = 0; now++;
		when(now - readAt >= WATCH && RULE(NODE_POLLS), read());
		require(now - readAt < WATCH, Unnoticed)
	}
	:: atomic { changes < CHANGES -> changes++; stirred = 1; if :: !dead -> event = 1 :: skip fi }
	:: atomic { !dead -> dead = 1 }
	:: atomic { number < GRANTS -> wanted = number + 1; wish = changes }
	:: atomic { !replaced && number < GRANTS -> /* a successor numbers on, which stands for its higher term */
		replaced = 1; floor = number; heard = 0; wish = changes;
		wanted = (RULE(NEW_LEADER_WANTS_A_READING) -> number + 1 : 0)
	}
	:: atomic { number < GRANTS ->
		number++;
		routine = (RULE(ROUTINE_ONLY_ONCE_ANSWERED) -> heard >= wanted : number > wanted);
		when(!routine, wanted = number);
		grant = number
	}
	:: atomic { grant > answered ->
		if
		:: (routine || !RULE(OTHER_GRANTS_READ)) && RULE(ROUTINE_SPARES_THE_RELAY)
		:: else -> require(!routine, Overread); read()
		fi;
		answered = grant; grant = 0; routine = 0;
		report = answered; reportSeen = seen; reportUnsure = unsure; reportReadAt = readAt;
		reportDated = (RULE(AGE_IS_THE_READINGS) -> readAt : now)
	}
	:: atomic { report > MAX(heard, floor) ->
		heard = report; believed = reportSeen;
		require(reportUnsure || heard < wanted || believed >= wish, Stale);
		require(reportUnsure || reportDated <= reportReadAt, Misdated);
		reach(BELIEVES_AN_OLD_GROUP, !reportUnsure && heard == number && believed < changes && reportReadAt < now);
		reach(ANSWERED_BY_A_ROUTINE_GRANT, wanted != 0 && heard > wanted && believed > 0);
		report = 0; reportSeen = 0; reportUnsure = 0; reportReadAt = 0; reportDated = 0
	}
	od
}
