/* A request that waits while something else is ordered: protocol/zone/waiting.go and protocol/switchgear/waiting.go. A zone serves one tie,
 * which cuts load off. Grants and reports are lost or late, and the node may restart. With ATTENDED, a person works the tie. */

#include "../common.pml"

#ifndef ATTENDED
#define ATTENDED 0
#endif

/* Rules. */
#define FIRE_STOPS_A_REQUEST 1
#define FIRE_STOPS_ONLY_AT_HOME 2
#define HOLD_STOPS_A_WITHDRAWAL 3
#define HOLD_AWAITS_A_WITHDRAWAL 4
#define LOG_KEEPS_IT_CLOSED 5
#define ENDED_FIRE_IS_TOLD 6
#define PRESUMED_IS_NO_READING 7

/* Situations. */
#define STOPPED_FOR_FIRE 1
#define HOME_UNDER_A_HOLD 2

/* Verdicts: the tie sets out on a grant from after a fire order that came after its request; a fire order leaves it open; a withdrawal
 * from before a hold closes the section after the hold's answer; the zone leaves the mode of a closed tie. */
byte Recloses, Dark, Held, Uncovered;

#define HOME 0
#define OPEN 1
#define AWAY 2

#define IDLE 0
#define ASKED 1
#define VOID 2
#define RETURNING 3
#define HALTED 4

/* The zone: its orders, its mode, and the last report. */
bit fire, fired, held, answered, inMode, zoneHeard, logLost;
byte zoneAt, zoneState;

/* The grant and the report that are on their way. */
typedef Grant { bit is, fire, fired, held, home, away, closed, saved }
Grant flying, obeyed;
typedef Report { bit is, heard, presumed; byte at, state }
Report report;

/* The tie is really at truly. A write on its way is its target plus 1. */
byte truly, at, state, write;
bit known = 1, presumed, beforeTheHold, beforeTheFire, newFire;

#define SERVING (zoneAt == AWAY || zoneState == ASKED)

inline clear(g) { g.is = 0; g.fire = 0; g.fired = 0; g.held = 0; g.home = 0; g.away = 0; g.closed = 0; g.saved = 0 }

inline forget() { report.is = 0; report.heard = 0; report.presumed = 0; report.at = 0; report.state = 0 }

inline zoneActs() {
	if
	:: !fired -> fire = 1; fired = 1
	:: fire && !ATTENDED -> fire = 0
	:: held = 1
	:: ATTENDED && !held -> logLost = 1; zoneAt = HOME; zoneState = IDLE; forget()
	:: held && !logLost && (zoneState != RETURNING || zoneHeard || !RULE(HOLD_AWAITS_A_WITHDRAWAL)) -> answered = 1
	:: SERVING && zoneAt != HOME -> inMode = 1
	/* The models of modes and of holds have the recall of a permit. */
	:: !logLost && !SERVING && !flying.away && !obeyed.away && write != AWAY + 1 && (at != AWAY || !known) && (ATTENDED || truly != AWAY) -> inMode = 0
	:: flying.is = 1; flying.fire = fire; flying.fired = fired; flying.held = held; flying.closed = zoneAt == AWAY;
		flying.saved = zoneState == state && zoneAt == at && !report.is;
		flying.away = !logLost && inMode && zoneState == ASKED && !held; flying.home = !inMode && zoneState == RETURNING
	:: report.is ->
		when(!(report.presumed && zoneAt == AWAY && RULE(LOG_KEEPS_IT_CLOSED)), zoneAt = report.at; zoneState = report.state);
		logLost = logLost && report.presumed && report.at != AWAY && RULE(PRESUMED_IS_NO_READING);
		zoneHeard = report.heard; forget()
	:: true -> forget()
	fi
}

inline heed() {
	when(state == ASKED && (obeyed.fire || newFire) && !ATTENDED && RULE(FIRE_STOPS_A_REQUEST) && at == HOME && (write == 0 || !RULE(FIRE_STOPS_ONLY_AT_HOME)),
		state = VOID; reach(STOPPED_FOR_FIRE, true); require(write == 0, Dark));
	when(write == 0, newFire = 0);
	when(state == ASKED && obeyed.held && at != AWAY, state = VOID);
	when(presumed && obeyed.closed && RULE(LOG_KEEPS_IT_CLOSED), at = AWAY; state = ASKED)
}

/* A move needs the zone to have saved the node's course, and a grant from after that. */
#define CURRENT obeyed.saved

inline change(to) { state = to; clear(flying); obeyed.home = 0; obeyed.away = 0; obeyed.closed = 0; obeyed.saved = 0 }

inline nodeActs() {
	if
	:: flying.is ->
		when(flying.held && !obeyed.held && state == RETURNING && RULE(HOLD_STOPS_A_WITHDRAWAL), state = HALTED);
		when(flying.fired && !obeyed.fired && beforeTheFire && RULE(ENDED_FIRE_IS_TOLD), newFire = 1);
		obeyed.fired = flying.fired; obeyed.fire = flying.fire; obeyed.held = flying.held; obeyed.home = flying.home; obeyed.away = flying.away; obeyed.closed = flying.closed; obeyed.saved = flying.saved;
		clear(flying)
	:: known && write == 0 -> report.is = 1; report.heard = obeyed.held; report.presumed = presumed; report.at = at; report.state = state
	:: write == 0 && state != ASKED -> change(ASKED); beforeTheFire = !fired && !ATTENDED; when(ATTENDED, presumed = presumed || !known; at = OPEN; when(truly == HOME, truly = OPEN)); known = 1
	:: write == 0 && (at != HOME || !known) && state != RETURNING ->
		change(RETURNING); beforeTheHold = !held; when(ATTENDED, presumed = 0; at = OPEN; truly = OPEN); known = 1
	:: known && write == 0 && CURRENT && state == ASKED && at == HOME -> require(!obeyed.fire && !(obeyed.fired && beforeTheFire), Recloses); write = OPEN + 1
	:: known && write == 0 && CURRENT && state == ASKED && at == OPEN && obeyed.away -> if :: ATTENDED -> at = AWAY; obeyed.saved = 0; flying.saved = 0 :: else -> write = AWAY + 1 fi
	:: ATTENDED && known && CURRENT && at == AWAY && obeyed.away -> truly = AWAY
	:: known && write == 0 && CURRENT && state == RETURNING && at == AWAY -> write = OPEN + 1
	:: known && write == 0 && CURRENT && state == RETURNING && at == OPEN && obeyed.home -> write = HOME + 1
	:: write != 0 ->
		truly = write - 1; at = truly; write = 0;
		when(at == HOME, state = IDLE; require(!(answered && beforeTheHold), Held); reach(HOME_UNDER_A_HOLD, answered))
	:: ATTENDED && write == 0 -> change(IDLE); clear(obeyed); known = 0; presumed = 0; at = HOME
	fi;
	heed()
}

init {
	do
	:: atomic {
		if
		:: zoneActs()
		:: nodeActs()
		fi;
		require(truly != AWAY || inMode, Uncovered)
	}
	od
}
