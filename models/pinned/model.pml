/* protocol/zone/pinned.go. A backup is stuck on a leased group, which trails only its primary's leased group. A third relay has a side step.
 * Orders come and go, leaders follow one another, and the backup may be mended. The primary may fall silent only after that, since
 * nothing could keep the margin before. A leader renews in time whenever it may. A sound lease may also be slow to end. */

#include "../common.pml"

/* Rules. */
#define PIN_THE_PRIMARY 1
#define RENEW_THE_PINNED 2
#define PIN_IN_LOG 3
#define PIN_LAPSES 4
#define PIN_A_SLOW_LEASE 5

/* Situations. */
#define ENTERS_AFTER_A_PIN 1

/* Verdicts: the primary falls back first, or a curve changes beside a lease; the third relay cannot stop reclosing under an order;
 * a change is halted with every relay on its default. */
byte Unproven, Recloses, Halted;

bit stuck = 1, leased = 1, silent, ordered, slow;

/* The leader's, and the log's. A new leader that finds a change open allows only for the leases that the log has. */
bit pinned, open, logged, everPinned;

#define MAY_RENEW (!open || pinned && RULE(RENEW_THE_PINNED))

inline step() {
	when(!leased && (!silent || RULE(PIN_LAPSES)), pinned = 0);
	when(ordered && !open && stuck && leased && RULE(PIN_THE_PRIMARY), pinned = 1; everPinned = 1);
	when(ordered && !open && slow && !silent && leased && RULE(PIN_A_SLOW_LEASE), pinned = 1);
	open = ordered && (open || pinned || !leased);
	logged = pinned && RULE(PIN_IN_LOG);
	require(leased || !pinned, Halted);
	require(!ordered || open || !stuck && (!slow || silent), Recloses)
}

active proctype world() {
	do
	:: atomic {
		if
		:: ordered = !ordered
		:: stuck = 0
		:: slow = !slow
		:: !stuck -> silent = !silent
		:: pinned = logged /* an election */
		:: true -> step()
		:: !stuck || !MAY_RENEW -> leased = 0
		:: !ordered && !open && !pinned && !silent -> leased = 1
		:: open && !stuck && !pinned -> require(!leased, Unproven); reach(ENTERS_AFTER_A_PIN, everPinned) /* a curve changes */
		fi;
		require(leased || !stuck, Unproven)
	}
	od
}
