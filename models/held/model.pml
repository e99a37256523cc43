/* A relay with no fence, behind a converter that may hold each selection for up to HOLD ticks. It has two
 * defaults and no lease. The models of modes show that a leader which allows for both keeps to the proven order. */

#include "../common.pml"

#define HOLD 4
#define W 1

/* Rules. */
#define WAIT_FOR_HELD 1
#define START_WAITS_FOR_MOVE 2
#define EVERY_COPY_COUNTS 3
#define NO_MOVE_UNDER_A_COPY 4
#define START_ASKS_ZONE 5
#define LEADER_KEEPS_HOLDING 6
#define BLANK_START_WAITS 7
#define UNSTORED_STAYS_OPEN 8
#define ONLY_A_WITNESS_SPARES 9

/* Situations. */
#define LANDS_LATE 1
#define LANDS_IN_NEXT_LIFE 2
#define START_IS_FREE 3
#define REBOOT_IS_FREE 4

/* The relay is on a group that the leader has ruled out. */
byte Unforeseen;

typedef Write { byte group, left; bit old }

byte group = 1;
Write writes[2];

/* The leader's knowledge: a bit for each group, and its grant on the way. */
byte may = 1 << 1, granted;
bit holding;
/* This leader has had a report. */
bit idle;
/* A leader has been lost under a held write. No disk then drops a move with no sign of that. */
bit forgot;

/* The node. open is its selection within W, and held the one that it waits out. next is on its disk. */
byte open, quiet, held, heldFor, next;
bit several, current;
/* complete is on its disk too. told is set by the first grant of a life. */
bit complete = 1, told = 1;
/* The disk has been seen not to take a move. */
bit unstored;
/* Its machine has rebooted, and its disk may be an image. */
bit rebooted;

byte i;

#define SPARE (writes[0].group == 0 || writes[1].group == 0)
#define SETTLED (told && quiet == 0 && (heldFor == 0 || group == held))
#define UNSETTLED (may == (1 << 1 | 1 << 2) || holding && RULE(LEADER_KEEPS_HOLDING))
#define SPARED (rebooted && (idle || !RULE(ONLY_A_WITNESS_SPARES)))

inline send(to) {
	i = writes[0].group != 0;
	writes[i].group = to; writes[i].left = HOLD;
	several = heldFor > 0 && RULE(EVERY_COPY_COUNTS);
	open = to; quiet = W + 1; next = to; complete = 1; held = to; heldFor = (HOLD + 1) * RULE(WAIT_FOR_HELD)
}

inline clear(w) { w.group = 0; w.left = 0; w.old = 0 }

active proctype world() {
	do
	:: atomic {
		if
		:: (writes[0].group == 0 || writes[0].left > 0) && (writes[1].group == 0 || writes[1].left > 0) ->
			DOWN(writes[0].left); DOWN(writes[1].left); DOWN(quiet); DOWN(heldFor)
		:: choose(i, 0, 1);
			if
			:: writes[i].group != 0 ->
				reach(LANDS_LATE, writes[i].left == 0 && group != writes[i].group);
				reach(LANDS_IN_NEXT_LIFE, writes[i].old && group != writes[i].group);
				group = writes[i].group
			:: skip /* it is lost */
			fi;
			clear(writes[i])
		:: granted == 0 -> choose(granted, 1, 2); may = may | 1 << granted; current = 0
		:: granted != 0 && SETTLED && SPARE && open == 0 ->
			if
			:: granted == group -> granted = 0; current = 1
			:: granted != group && (heldFor == 0 || !RULE(NO_MOVE_UNDER_A_COPY)) -> send(granted); granted = 0; current = 1;
				choose(unstored, 0, 1)
			:: else
			fi
		:: open != 0 && group != open && SPARE -> send(open) /* a relay whose answers may be stored ones is told again */
		:: open != 0 && group == open -> open = 0; quiet = 0; when(!several, heldFor = 0)
		:: open != 0 && quiet == 0 && group != open -> open = 0
		:: SETTLED && open == 0 && current -> holding = heldFor > 0; idle = 1;
			when(!(holding && unstored && RULE(UNSTORED_STAYS_OPEN)), may = 1 << group)
		:: SETTLED && open == 0 && heldFor == 0 -> next = 0; held = 0; several = 0; complete = 1; unstored = 0
		:: !told -> told = 1;
			reach(START_IS_FREE, complete && !UNSETTLED && heldFor == 0);
			reach(REBOOT_IS_FREE, !complete && SPARED && !UNSETTLED && heldFor == 0);
			when(heldFor == 0 && (!complete && !SPARED && RULE(BLANK_START_WAITS) || UNSETTLED && RULE(START_ASKS_ZONE)), held = 0; heldFor = HOLD + 1);
			rebooted = 0
		:: printf("the node restarts\n");
			writes[0].old = writes[0].group != 0; writes[1].old = writes[1].group != 0;
			choose(rebooted, 0, 1);
			if
			:: printf("its memory is lost\n"); next = 0; complete = 0
			:: printf("so is its leader\n"); next = 0; complete = 0; holding = 0; idle = 0; forgot = 1
			:: next != 0 -> printf("only its leader is lost\n"); holding = 0; idle = 0; forgot = 1
			:: complete && !forgot -> printf("its disk had dropped the move\n"); next = 0
			:: unstored -> printf("its failing disk mends, and its leader is lost\n"); next = 0; holding = 0; idle = 0
			:: skip
			fi;
			told = 0; open = 0; current = 0; several = 0; quiet = W + 1;
			held = next; heldFor = (next != 0 && RULE(START_WAITS_FOR_MOVE) -> HOLD + 1 : 0)
		fi;
		when(writes[0].group == 0 && writes[1].group == 0, forgot = 0);
		require(HAS(may, group), Unforeseen);
		i = 0
	}
	od
}
