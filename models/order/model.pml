/* protocol/site/course.go. A switch closes only on an order that is still unused, whatever restarts.
 * The model of modes has the permits, so here they are always given. The zone's log and the node's disk are one each.
 * Unless BLIND, the node reads its switchgear between any two things that others do to it, and no disk is lost
 * that knows more than the log. */

#include "../common.pml"

/* Rules. */
#define FOUND_IS_NO_ORDER 1
#define LOG_USE_FIRST 2
#define HALT_WHEN_OPENED 3
#define READ_BEFORE_MOVE 4
#define REMEMBER_HALT 5

/* Situations. */
#define CLOSES_AFTER_RESTART 1

byte Unordered;

mtype = { Home, Open, Away, Idle, Requested, Closing, InForce, Void, Returning, Halted, Unrecalled, Down };

/* The switchgear, and where the last order that nothing has overtaken says to go. */
mtype at = Home, order;
bool request, unread, restarted;
/* The node's reading and state, and those that the log and its disk have. */
mtype seen = Home, state = Idle, logged = Idle, kept = Idle;
bool asked, ours;

#define ORDERED(s) (s == Requested || s == Closing)
#define UNUSED(s) (s == Requested || s == Closing && at == Home)
#define WITHDRAWN(s) (s != Idle && s != Halted)
#define OWN(holds) (!RULE(REMEMBER_HALT) || holds)

inline keep() { when(state != Unrecalled, kept = state) }

/* Another hand has opened it, and not as the first move of a new order. */
#define OPENED (at != seen && !ours && !(seen == Home && request && !asked))

inline read(first, bidden) {
	ours = bidden;
	if
	:: at == Home && !request -> state = Idle
	:: at == Away -> state = (request -> InForce : Returning)
	:: else ->
		if
		:: first -> state = Unrecalled
		:: !first && request != asked && !OPENED -> state = (request -> Requested : Returning)
		:: !first && OPENED ->
			if
			:: RULE(HALT_WHEN_OPENED) -> state = (request -> Void : Halted)
			:: else -> state = (request -> Requested : Returning)
			fi
		:: else
		fi
	fi;
	seen = at; asked = request; unread = false; ours = false;
	keep()
}

inline recall() {
	if
	:: !asked -> state = (WITHDRAWN(logged) && OWN(WITHDRAWN(kept)) -> Returning : Halted)
	:: else -> state = (!RULE(FOUND_IS_NO_ORDER) || UNUSED(logged) && OWN(UNUSED(kept)) -> Requested : Void)
	fi;
	keep()
}

/* The node may die before it reads what it has done. Only closing at home must then be read before anything else happens. */
inline move(to) {
	require(to == Open || order == to, Unordered);
	reach(CLOSES_AFTER_RESTART, to == Away && restarted);
	at = to;
	when(to != Open, order = 0);
	if
	:: read(false, true)
	:: state = Down; unread = unread || to == Home
	fi
}

#define UP (state != Down)
#define MAY_HAPPEN (BLIND || !unread)
#define FRESH (!RULE(READ_BEFORE_MOVE) || !unread)

active proctype world() {
end:
	do
	:: atomic { MAY_HAPPEN -> request = !request; order = (request -> Away : Home); unread = true; restarted = false }
	/* Protection or a person opens it. One that opens under an order for the other side has made that order's first move. */
	:: atomic { MAY_HAPPEN && at != Open -> when(order == at, order = 0); at = Open; unread = true }
	/* A person comes and goes while it is open. The node sees that only as it happens. */
	:: atomic { at == Open && (BLIND || UP) -> order = 0; when(UP, read(false, false); state = (request -> Void : Halted); keep()) }
	:: atomic { UP && unread -> read(false, false) }
	:: atomic { UP && state != Unrecalled -> logged = state }
	:: atomic { UP -> state = Down }
	:: atomic { !UP && (BLIND || kept == logged || kept == Closing) -> kept = logged }
	:: atomic { !UP -> restarted = true; read(true, false) }
	:: atomic { state == Unrecalled -> recall() }
	/* The zone declines. The order is over once that is logged, since only then is it told. */
	:: atomic { ORDERED(state) && !unread -> state = Void; keep(); logged = Void; order = 0 }
	:: atomic { state == Requested -> state = Closing; keep() }
	:: atomic { FRESH && ORDERED(state) && seen == Home -> move(Open) }
	:: atomic { FRESH && state == Closing && seen == Open && (logged == Closing || !RULE(LOG_USE_FIRST)) -> move(Away) }
	:: atomic { FRESH && state == Returning && seen == Away -> move(Open) }
	:: atomic { FRESH && state == Returning && seen == Open -> move(Home) }
	od
}
