/* protocol/relay/fresh.go and turn.go. A slow relay has accepted one selection, and an order for fire wants a second. The first may land at any time
 * within W of its leaving, and a person may choose its very group meanwhile, so no reading shows that it has landed.
 * The driver reads the relay after the acceptance, before it answers its node. Each answer takes one tick or two, and so does the arming of the second. */

#include "../common.pml"

/* Rules. */
#define SECOND_WAITS_FOR_W 1
#define W_FROM_THE_ACCEPTANCE 2
#define READ_DURING_THE_WAIT 3
#define READ_AGAIN_IF_EARLY 4
#define ARM_DURING_THE_WAIT 5
#define ARMED_WRITE_WAITS 6

/* Situations. */
#define LEAVES_AS_THE_WAIT_ENDS 1

/* The second selection leaves while the first can land; it rests on a reading that came earlier; it leaves later than steady answers explain. */
byte Overtaken, Stale, Late;

#define W 6
#define NEVER 255

byte now, usual, leftAt, acceptedAt, selectable, armsAt, readUntil = NEVER;
bit steady = 1, looked;

inline ask() {
	choose(readUntil, now + 1, now + 2);
	steady = steady && readUntil == now + usual
}

init {
	atomic {
		choose(usual, 1, 2); choose(leftAt, 0, 2);
		acceptedAt = 2; now = acceptedAt; ask(); now = readUntil; readUntil = NEVER;
		selectable = (RULE(W_FROM_THE_ACCEPTANCE) -> acceptedAt : now) + W * RULE(SECOND_WAITS_FOR_W);
		armsAt = selectable - usual * RULE(ARM_DURING_THE_WAIT)
	}
	do
	:: atomic {
		looked = looked && !RULE(READ_AGAIN_IF_EARLY);
		when(now == readUntil, looked = 1);
		if
		:: looked && now >= armsAt ->
			require(now == readUntil, Stale);
			ask(); now = readUntil;
			when(now < selectable && RULE(ARMED_WRITE_WAITS), now = selectable);
			require(now >= leftAt + W, Overtaken);
			require(!steady || now == acceptedAt + W, Late);
			reach(LEAVES_AS_THE_WAIT_ENDS, now == acceptedAt + W);
			break
		:: else ->
			when((readUntil == NEVER || readUntil <= now) && now + usual * RULE(READ_DURING_THE_WAIT) >= armsAt && (!looked || RULE(READ_AGAIN_IF_EARLY)), ask());
			now++
		fi
	}
	od
}
