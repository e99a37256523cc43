/* protocol/peer/contact.go and protocol/relay/working.go. A leader waits for the answer of a node whose device is slow, and asks again in
 * each tick. The link may be cut for good, or lose a few words in a row. Times are ticks since the first question. */

#include "../common.pml"

/* Rules. */
#define SILENCE_IS_THE_LINKS 1
#define SLOW_NODE_SAYS_SO 2

/* Situations. */
#define WAITS_FOR_THE_DEVICE 1

/* Verdicts: a node passes for heard when it has long been cut off, or has outlasted its device's bound; a sound one is called silent. */
byte Unnoticed, FalseSilence;

#define TRIES 3
#define W 9

byte age, takes, excused, lost, cutFor;
bit cut, silent;

active proctype world() {
	choose(takes, 1, 2 * W);
	do
	:: cut = 1
	:: atomic {
		age < takes -> age++; cutFor = cutFor + cut;
		if
		:: !cut -> lost = 0; when(RULE(SLOW_NODE_SAYS_SO), excused = age + TRIES)
		:: !cut && lost < TRIES - 1 -> lost++
		:: cut
		fi;
		silent = age >= TRIES + W || RULE(SILENCE_IS_THE_LINKS) && age >= TRIES && age >= excused;
		require(silent || cutFor < TRIES && age < TRIES + W, Unnoticed);
		require(!silent || cut || takes > W, FalseSilence);
		reach(WAITS_FOR_THE_DEVICE, age == W && !silent)
	}
	od
}
