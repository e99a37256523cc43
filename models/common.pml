/* What the models share.
 *
 * -DWITHOUT=NAME takes out one rule. -DREACH=NAME turns one situation into a failed
 * assertion, to show that the model gets there. */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#ifndef REACH
#define REACH 0
#endif

#define RULE(name) (WITHOUT != name)
#define HAS(set, n) ((set) >> (n) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* A verdict is a variable that stays 0, so that the verifier prints its name. */
byte Reached;

inline require(condition, verdict) {
	if
	:: !(condition) -> assert(verdict)
	:: else
	fi
}

#define reach(name, condition) if :: REACH == name && (condition) -> assert(Reached) :: else fi

/* when does something only if a condition holds, and never blocks. */
#define when(condition, action) if :: condition -> action :: else fi

#define DOWN(ticks) when(ticks > 0, ticks--)

inline choose(variable, first, last) {
	variable = first;
	do
	:: variable < last -> variable++
	:: break
	od;
	skip
}
