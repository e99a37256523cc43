/* A relay on a leased group, and a leader who waits that lease out and opens a change. Its reports may be late by any time, or lost.
 *
 * The relay may fail to fall back, and a crew may tag it. No person ever chooses a group. */

#include "../common.pml"

/* Rules. */
#define LATE_LEASE_IS_LOST 1
#define LATER_LEASE_COUNTS 2
#define LATE_TAG_COUNTS 3

/* Situations. */
#define TAGS_FROM_A_LATE_REPORT 1

/* A relay that fell back in time is taken for a person's. One that stayed is not, by a report that proves it. A tag that was reported is not held. */
byte Invented, Overlooked, Dropped;

/* The truth. */
bit leased = 1, overstayed, tagged;

/* The node has had a message that the leader sent after the change opened. Its reports then prove that they are later. */
bit knows;

/* The leader. */
bit opened, astray, held;

/* In flight. */
bit reporting, reportLeased, reportTagged, reportLater;

inline hear() {
	if
	:: opened && reportLeased && (!reportLater || !RULE(LATER_LEASE_COUNTS)) && RULE(LATE_LEASE_IS_LOST) ->
		reach(TAGS_FROM_A_LATE_REPORT, reportTagged && !held && !overstayed);
		when(reportTagged && RULE(LATE_TAG_COUNTS), held = 1)
	:: else -> held = reportTagged; astray = opened && reportLeased
	fi;
	require(!astray || overstayed, Invented);
	require(astray || !reportLeased || !reportLater, Overlooked);
	require(held || !reportTagged, Dropped);
	reporting = 0
}

init {
	do
	:: atomic {
		if
		:: leased -> leased = 0
		:: tagged = !tagged
		:: !opened -> opened = 1; overstayed = leased
		:: opened -> knows = 1
		:: !reporting -> reporting = 1; reportLeased = leased; reportTagged = tagged; reportLater = knows
		:: reporting -> reporting = 0
		:: reporting -> hear()
		fi
	}
	od
}
