/* protocol/switchgear/course.go. A switch closes only on an order that is still unused, whatever restarts.
 * The model of modes has the permits, so here they are always given. The node's disk is left out, since it may be old.
 * Unless BLIND, the node reads its switchgear between any two things that others do to it.
 * But once it has seen a lockout, that may end and the request may change unread,
 * and a person may come and go while the node is down: at open switchgear, or to clear the request of any that is away. */

#include "../common.pml"

/* Rules. */
#define FOUND_IS_NO_ORDER 1
#define OPEN_LAPSES 2
#define HALT_WHEN_OPENED 3
#define READ_BEFORE_MOVE 4
#define START_ENDS_ORDER 5
#define SEEN_AFTER_HALT 6
#define OWN_WRITE_IS_OLDER 7
#define WORD_HAS_AGE 8
#define FOUND_OFF_IS_NO_ORDER 9

/* Situations. */
#define CLOSES_AFTER_RESTART 1

byte Unordered;

mtype = { Home, Open, Away, Idle, Requested, Closing, InForce, Void, Returning, Halted, Unrecalled, Down };

/* The switchgear, and where the last order that nothing has overtaken says to go. */
mtype at = Home, order;
bool request, unread, restarted, locked;
/* An operator's word that waits for the node, and the node's write of the request, with whether a lockout has overtaken each. */
mtype word, write;
bool wordOver, writeOver;
/* The node's reading and state, and the state that the log has. */
mtype seen = Home, state = Idle, logged = Idle;
bool asked, ours, manned, early, spoilt;

#define ORDERED(s) (s == Requested || s == Closing)
/* Whether an order that the log has would be taken up after a start. */
#define RESUMES (seen == Open -> !RULE(OPEN_LAPSES) : !RULE(START_ENDS_ORDER))

/* Another hand has opened it, and not as the first move of a new order. */
#define OPENED (at != seen && !ours && !(seen == Home && request && !asked))

/* The request may have changed in a lockout, or by a write from before one. */
#define MANNED (manned && RULE(SEEN_AFTER_HALT) || spoilt && request != asked && RULE(OWN_WRITE_IS_OLDER))

inline read(first, bidden) {
	ours = bidden;
	if
	:: at == Home && !request -> state = Idle
	:: at == Away ->
		if
		:: request -> state = InForce
		:: !request && first -> state = (RULE(FOUND_OFF_IS_NO_ORDER) -> Unrecalled : Returning)
		:: !request && !first -> when(asked, state = Returning)
		fi
	:: else ->
		if
		:: first && !locked -> state = Unrecalled
		:: locked || !first && MANNED -> state = (request -> Void : Halted)
		:: !locked && !first && !MANNED && request != asked && !OPENED -> state = (request -> Requested : Returning)
		:: !locked && !first && !MANNED && OPENED ->
			if
			:: RULE(HALT_WHEN_OPENED) -> state = (request -> Void : Halted)
			:: else -> state = (request -> Requested : Returning)
			fi
		:: else
		fi
	fi;
	early = word && (early || first || locked || manned);
	spoilt = write && (spoilt || first || locked);
	seen = at; asked = request; manned = locked; unread = false; ours = false
}

inline recall() {
	if
	:: !asked -> state = (logged == Returning && RESUMES -> Returning : Halted)
	:: else -> state = (!RULE(FOUND_IS_NO_ORDER) || ORDERED(logged) && RESUMES -> Requested : Void)
	fi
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
#define MAY_HAPPEN (BLIND || !unread || locked && manned)
#define AT_REST (UP && state != Unrecalled && !unread && !write)
#define FRESH (!write && !locked && (!RULE(READ_BEFORE_MOVE) || !unread))

active proctype world() {
end:
	do
	:: atomic { MAY_HAPPEN && !write -> request = !request; order = (locked -> 0 : (request -> Away : Home)); unread = true; restarted = false }
	/* Protection or a person opens it. One that opens under an order for the other side has made that order's first move. */
	:: atomic { MAY_HAPPEN && at != Open -> when(order == at, order = 0); at = Open; unread = true }
	/* A person comes while it is open, or it locks out. That lasts until the node has seen it. */
	:: atomic { at == Open && !locked && MAY_HAPPEN -> locked = true; order = 0; wordOver = word != 0; writeOver = write != 0; unread = true }
	:: atomic { locked && (BLIND || manned) -> locked = false; unread = true }
	/* They may leave it closed at home. Or they come and go while the node is down. */
	:: atomic { at == Open && locked && manned && !unread && !write -> at = Home; locked = false; unread = true }
	:: atomic { at == Open && !UP && !unread && !write -> order = 0; wordOver = word != 0 }
	:: atomic { at == Away && request && !UP && !unread && !write -> request = false; order = 0 }
	/* An operator's word waits for the node, which writes the request if that differs. Slow switchgear takes it later. */
	:: atomic { !word && at == Open -> if :: word = Home :: word = Away fi; wordOver = locked }
	:: atomic { word && AT_REST && !locked && at == Open ->
		if
		:: early && RULE(WORD_HAS_AGE)
		:: else ->
			if
			:: request != (word == Away) -> write = word; writeOver = wordOver
			:: else -> state = (request -> Requested : Returning); order = (wordOver -> 0 : word)
			fi
		fi;
		word = 0; wordOver = false; early = false }
	:: atomic { write && MAY_HAPPEN -> request = write == Away; order = (writeOver -> 0 : write); write = 0; writeOver = false; unread = true }
	:: atomic { UP && unread -> read(false, false) }
	:: atomic { UP && state != Unrecalled -> logged = state }
	:: atomic { UP -> state = Down }
	:: atomic { !UP -> restarted = true; read(true, false) }
	:: atomic { state == Unrecalled && !write && !unread -> recall() }
	/* The zone declines. The order is over once that is logged, since only then is it told. */
	:: atomic { ORDERED(state) && !unread -> state = Void; logged = Void; order = 0 }
	:: atomic { state == Requested -> state = Closing }
	:: atomic { FRESH && ORDERED(state) && seen == Home -> move(Open) }
	:: atomic { FRESH && state == Closing && seen == Open && logged == Closing -> move(Away) }
	:: atomic { FRESH && state == Returning && seen == Away -> move(Open) }
	:: atomic { FRESH && state == Returning && seen == Open -> move(Home) }
	od
}
