/* protocol/device/filter.go and protocol/relay/events.go. A node moves a relay from OLD to NEW, and moves it again if it seems not to have gone.
 * A person comes once, and may put it back on OLD. With PATH=FRONT_END the relay's changes and their events show up to LAG late, in order.
 * With PATH=PARTS there are no events, a reading takes the group first, and the person stays until they have been seen. */

#include "../common.pml"

/* Rules. */
#define EVENTS_SHOW_A_VISIT 1
#define OLD_VISIT_ENDS_NO_WAIT 2
#define TORN_READING_IS_MADE_AGAIN 3

/* Situations. */
#define KEEPS_A_CHOICE 1

#define FRONT_END 1
#define PARTS 2

/* The node writes over a choice that it has been shown; it takes its own move for a person's. */
byte Undone, Invented;

#define OLD 0
#define NEW 1
#define LAG 2
#define LAST_TICK 6
#define CHANGES 5

byte now;
/* Each of the relay's changes has its time, and the state after it. shown of them have got through, and heard were at the last reading. */
byte at[CHANGES + 1], changes, shown, heard;
bit groupAfter[CHANGES + 1], localAfter[CHANGES + 1];
/* chosen is the number of the change that a person made to the group, or 0. */
byte chosen;
bit came;
/* The node. */
byte wroteAt, writes;
bit open, visited, wentThere, wasLocal, group, partRead, theirs, believed;

#define GROUP groupAfter[changes]
#define LOCAL localAfter[changes]

inline change(g, l) {
	groupAfter[changes + 1] = g; localAfter[changes + 1] = l; changes++; at[changes] = now;
	when(PATH == PARTS, shown = changes)
}

inline judge(isLocal) {
	if
	:: open && group != NEW && !wentThere && now <= wroteAt + LAG && (RULE(OLD_VISIT_ENDS_NO_WAIT) || !isLocal) -> believed = 0
	:: else ->
		if
		:: open -> theirs = group != NEW && (isLocal || visited); open = 0
		:: else
		fi;
		believed = !isLocal; visited = 0; wentThere = 0
	fi;
	wasLocal = isLocal
}

active proctype world() {
	bit last;
end:	do
	:: atomic { now < LAST_TICK && (shown == changes || at[shown + 1] + LAG > now) -> now++ }
	:: atomic { shown < changes -> shown++ }
	:: atomic { !came -> came = 1; change(GROUP, 1) }
	:: atomic { LOCAL && chosen == 0 && (PATH == PARTS || GROUP == NEW) -> change(!GROUP, 1); chosen = changes }
	:: atomic { LOCAL && (PATH == FRONT_END || wasLocal) -> change(GROUP, 0) }
	:: atomic { PATH == FRONT_END ->
		do
		:: heard < shown ->
			heard++;
			when(RULE(EVENTS_SHOW_A_VISIT), visited = visited || localAfter[heard]; wentThere = wentThere || groupAfter[heard] == NEW)
		:: else -> break
		od;
		group = groupAfter[shown];
		require(open || group == last || chosen != 0, Invented);
		when(!open && group != last, theirs = 1);
		judge(localAfter[shown]);
		when(!open, last = group);
		reach(KEEPS_A_CHOICE, theirs && chosen != 0)
	}
	:: atomic { PATH == PARTS && !partRead -> group = GROUP; partRead = 1; believed = 0 }
	:: atomic { PATH == PARTS && partRead ->
		partRead = 0;
		believed = !LOCAL && !(wasLocal && RULE(TORN_READING_IS_MADE_AGAIN));
		wasLocal = LOCAL;
		when(believed && group != OLD, theirs = 1);
		require(!believed || theirs || chosen == 0, Undone);
		reach(KEEPS_A_CHOICE, theirs && chosen != 0)
	}
	:: atomic { PATH == FRONT_END && believed && !open && !theirs && group == OLD && writes < 2 ->
		require(chosen == 0 || chosen > heard, Undone);
		open = 1; wroteAt = now; writes++; believed = 0;
		if :: !LOCAL && GROUP == OLD -> change(NEW, 0) :: skip fi
	}
	od
}
