/* protocol/zone/sections.go and switchgear/roll.go. Two switches open one line, and neither energises it past the other.
 * Switch 0 is the one that closes. Switch 1 is opened, ordered and declined at any time, and its node and the log may be lost.
 * What happens to it after it has been read for a closing is past any rule, so the verdict goes by when that closing fell due, or by a second ago.
 * A closing away falls due while the relays still move, and its roll is called then. An operator may hold the zone meanwhile. */

#include "../common.pml"

/* Rules. */
#define OPEN_BARS 1
#define LOCKOUT_STICKS 2
#define ROLL_CALL 3
#define READ_FOR_ROLL 4
#define UNRECALLED_IS_UNHEARD 5
#define ANSWER_RUNS_OUT 6
#define ANSWER_IS_NO_PERMIT 7

/* Situations. */
#define RESTORES_AFTER_TRIP 1
#define RETURNS_ONCE_WITHDRAWN 2
#define CLOSES_ON_EARLY_ANSWER 3

byte Energised, Held;

mtype = { Home, Open, Away, Idle, Requested, InForce, Void, Returning, Halted, Unrecalled, Down };

/* The other switchgear. It needs the line kept from its own source, or else from any. */
mtype at = Home;
bool locked, fromSource, fromAny;
/* Its node, that node's disk, and what the leader has. */
mtype seen = Home, state = Idle, heardAt = Home, heard = Idle, logged = Idle;
bool seenLocal, lockedOut, heardLockedOut, unread, overtaken, heardOvertaken;
/* The closing that is due, and the needs that have stood ever since. */
bool due, called, readSince, answered, stoodSource, stoodAny;
/* Its relays have moved, after the answer if early. stopped is set by a hold that was placed before that. */
bool moved, early, stopped;

#define UP (state != Down)
#define RUNS (UP && state != Unrecalled)

inline settle() { stoodSource = stoodSource && fromSource; stoodAny = stoodAny && (fromAny || locked) }

inline forget() { called = false; readSince = false; answered = false; early = false }

inline enter(next) { state = next; overtaken = false; when(!RULE(LOCKOUT_STICKS), lockedOut = false) }

inline read() {
	if
	:: at == Open && (seen != Open || locked) ->
		lockedOut = lockedOut || seen == Away;
		when(RUNS, state = (seen == Away || state == Void || state == Requested -> Void : Halted); overtaken = true)
	:: else
	fi;
	seen = at; seenLocal = locked; unread = false; readSince = called
}

#define BARS_HOME (heardAt == Away || heardAt == Open && (RULE(OPEN_BARS) -> logged != Returning : heardOvertaken))
#define BARS_AWAY (heardAt == Away || heardAt == Open && heardLockedOut)
#define PERMITTED (moved && !stopped && !BARS_AWAY)
#define CLEARED (!RULE(ROLL_CALL) || answered && (heard != Unrecalled || !RULE(UNRECALLED_IS_UNHEARD)))

active proctype world() {
end:
	do
	/* Protection or a person opens it, or a person takes it while it is open. Nothing shows one who goes before it is read. */
	:: atomic { at != Open -> fromSource = true; fromAny = at == Away; at = Open; unread = true }
	:: atomic { at == Open && !locked -> locked = true; fromSource = true; unread = true }
	:: atomic { locked && RUNS && seenLocal && !unread -> locked = false; unread = true; settle() }
	:: atomic { UP && unread -> read() }
	/* Its orders. Only one to go home, or its own closing, ends a need. */
	:: atomic { RUNS && !unread && !locked && at == Open -> enter(Requested); fromSource = true }
	:: atomic { state == Requested -> enter(Void) }
	:: atomic { RUNS && !unread && !locked && at == Open -> enter(Returning); lockedOut = false; fromSource = false; fromAny = false; settle() }
	:: atomic { !due && !unread && (state == Requested || state == Returning) ->
		at = (state == Requested -> Away : Home); seen = at; state = (at == Away -> InForce : Idle);
		lockedOut = false; fromSource = false; fromAny = false }
	:: atomic { UP && (!called || readSince || !RULE(READ_FOR_ROLL)) ->
		heardAt = seen; heard = state; answered = called;
		when(RUNS, logged = state; heardLockedOut = lockedOut || seenLocal; heardOvertaken = overtaken) }
	:: atomic { called && UP -> read() }
	:: atomic { UP -> state = Down }
	:: atomic { !UP -> state = Unrecalled; read() }
	:: atomic { state == Unrecalled -> state = (seen == Home -> Idle : (seen == Away -> InForce : Halted)); overtaken = true }
	/* A new leader, whose log may be empty. */
	:: atomic { forget();
		if :: skip :: heardAt = Home; heard = Idle; logged = Idle; heardLockedOut = false; heardOvertaken = false fi }
	/* The closing. */
	:: atomic { !due -> due = true; stoodSource = fromSource; stoodAny = fromAny || locked }
	:: atomic { due && !called -> called = true }
	:: atomic { due && CLEARED && !BARS_HOME -> require(!stoodSource, Energised); reach(RETURNS_ONCE_WITHDRAWN, at == Open && state == Returning) }
	:: atomic { due && !moved -> moved = true; early = answered }
	:: atomic { due && !moved -> stopped = true }
	/* A second passes. */
	:: atomic { due -> stoodSource = fromSource; stoodAny = fromAny || locked; when(RULE(ANSWER_RUNS_OUT), forget()) }
	:: atomic { due && CLEARED && (RULE(ANSWER_IS_NO_PERMIT) -> PERMITTED : moved && !BARS_AWAY) ->
		require(!stoodAny, Energised); require(!stopped, Held);
		reach(RESTORES_AFTER_TRIP, stoodSource); reach(CLOSES_ON_EARLY_ANSWER, early) }
	:: atomic { due -> due = false; forget(); stoodSource = false; stoodAny = false; moved = false; stopped = false }
	od
}
