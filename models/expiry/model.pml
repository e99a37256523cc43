/* wire.Grant.Until, protocol/zone/armed.go and protocol/relay/armed.go, with a clock. One relay is armed behind another, which takes any time to move.
 * A grant's age counts from the clock stamp that it quotes. A standby needs the first three rules, and no others. */

#include "../common.pml"

#ifndef PROMPT
#define PROMPT 0 /* 1: a message takes at most TRIP, and the node never freezes */
#endif
#ifndef TRIP
#define TRIP 1
#endif
#define LIFE 4
#define SLOWEST 6

/* Rules. */
#define GRANT_EXPIRES 1
#define EXPIRY_FROM_STAMP 2
#define EXPIRY_CAPS_THE_WRITE 3
#define ARMED_ONCE 4
#define PLAIN_NEVER_EXPIRES 5
#define WAY_BACK_VOIDS 6
#define PERSON_VOIDS 7
#define NEIGHBOURS_PERSON_VOIDS 8
#define HOLD_VOIDS_FOR_A_SWITCH 9
#define HOLD_SPARES_THE_REST 10

/* Situations. */
#define MOVES_ON_ITS_CUE 1
#define MOVES_PLAINLY_AFTER_A_LAPSE 2

/* A write leaves after its grant has expired; a step starts that the node should have known to be unwanted; the relay never moves. */
byte Overstayed, Unasked, Stuck;

#define NONE 0
#define ASK 1
#define ARMED 2
#define PLAIN 3

/* The grant on its way, and the one that the node has. kept is the age that the node gives that. */
byte sent, sentAge, has, age, kept;
/* The node has decided to write. An answer is on its way for answerAge. */
bit writing, moved, answer;
byte answerAge;

/* The neighbour moves after some ticks, and the leader hears of it a trip later. */
byte neighbourIn, heardIn;
/* The leader. outstanding is its last grant, until that is answered. */
byte outstanding;
bit wasArmed, forSwitch, hold, wayBack, person, personNear;
/* unwantedFor counts from the leader's knowing that the step is unwanted. */
byte unwantedFor, waited;

#define UNWANTED (wayBack || person || hold && forSwitch)
#define WITHDRAWS (wayBack && RULE(WAY_BACK_VOIDS) || person && RULE(PERSON_VOIDS) || hold && (forSwitch -> RULE(HOLD_VOIDS_FOR_A_SWITCH) : !RULE(HOLD_SPARES_THE_REST)))
#define EXPIRED (kept > LIFE && (has == ARMED && RULE(GRANT_EXPIRES) || has == PLAIN && !RULE(PLAIN_NEVER_EXPIRES)))
#define VOID (has == ASK || EXPIRED || has == ARMED && personNear && RULE(NEIGHBOURS_PERSON_VOIDS))
#define READY (has == PLAIN || has == ARMED && neighbourIn == 0)
#define OLDER(ticks) when(ticks <= LIFE + TRIP, ticks++)

inline send(grant) { sent = grant; sentAge = 0; outstanding = grant }

inline reply() { has = NONE; age = 0; kept = 0; writing = 0; answer = 1; answerAge = 0 }

inline lead() {
	if
	:: outstanding == ARMED && WITHDRAWS -> send(ASK)
	:: outstanding == NONE && !WITHDRAWS && !UNWANTED ->
		if
		:: !wasArmed || !RULE(ARMED_ONCE) -> send(ARMED); wasArmed = 1
		:: else -> when(heardIn == 0, send(PLAIN))
		fi
	:: else
	fi
}

inline tick() {
	DOWN(heardIn); DOWN(neighbourIn);
	when(sent != NONE, OLDER(sentAge));
	when(has != NONE, OLDER(age); OLDER(kept));
	when(answer, OLDER(answerAge));
	when(UNWANTED, OLDER(unwantedFor));
	when(PROMPT && !UNWANTED && !personNear, waited++);
	require(waited <= SLOWEST + LIFE + 4 * TRIP, Stuck)
}

#define NODE_IS_DUE (has != NONE && (VOID || READY))
#define MAY_TICK (!PROMPT || !NODE_IS_DUE && (sent == NONE || sentAge < TRIP) && (!answer || answerAge < TRIP))

active proctype world() {
	atomic { choose(neighbourIn, 1, SLOWEST); heardIn = neighbourIn + TRIP; choose(forSwitch, 0, 1); lead() }
	do
	:: atomic {
		!moved ->
		if
		:: MAY_TICK -> tick()
		:: sent != NONE && !writing -> has = sent; age = sentAge; kept = RULE(EXPIRY_FROM_STAMP) * age; sent = NONE; sentAge = 0
		:: has != NONE && !writing && VOID -> reply()
		:: !writing && READY && !VOID ->
			require(has != ARMED || !personNear, Unasked);
			require(has != ARMED || !PROMPT || unwantedFor <= TRIP, Unasked);
			writing = 1
		:: writing ->
			if
			:: EXPIRED && RULE(EXPIRY_CAPS_THE_WRITE) -> reply()
			:: else ->
				require(has != ARMED || age <= LIFE, Overstayed);
				reach(MOVES_ON_ITS_CUE, has == ARMED && heardIn > 0);
				reach(MOVES_PLAINLY_AFTER_A_LAPSE, has == PLAIN);
				moved = 1
			fi
		:: answer -> answer = 0; answerAge = 0; when(sent == NONE && has == NONE, outstanding = NONE)
		:: wayBack = 1
		:: person = 1
		:: personNear = 1
		:: hold = 1
		fi;
		lead()
	}
	:: moved -> break
	od
}
