/* hosting/control/standing/daytime.go, cancelUnknown in cancel.go, and Read in protocol/operator/register.go. An order waits at an API
 * that is cut off, and may have started so. Its clock may step at any time. The id is cancelled at another API, before or
 * after the order. The zones' time is right, and their logs remember the cancelling. */

#include "../common.pml"

/* Rules. */
#define UNKNOWN_CANCELLING_IS_LOGGED 1
#define CANCELLING_SPARES_THE_LATER 2
#define ZONES_GIVE_THE_DATE 3
#define FIRST_VIEW_MENDS_DATES 4
#define GUESS_FOLLOWS_NO_STEP 5

/* The order outlasts a later cancelling. An earlier one ends it. */
byte Revived, Unfollowed;

#define HOUR 10

/* now is the true time. The cut-off API's clock is off by error, and was off by guess when it first dated anything. */
short now, error, guess, order, cancelling;
bit dated, given, cancelled, logged, givenLast;

#define OWN_ERROR (RULE(GUESS_FOLLOWS_NO_STEP) -> guess : error)

active proctype world() {
	bit stands;
	choose(dated, 0, 1);
	do
	:: error = -HOUR
	:: error = 0
	:: error = HOUR
	:: !given ->
		now++; given = 1; givenLast = 1; guess = error;
		order = now + (dated && RULE(ZONES_GIVE_THE_DATE) -> 0 : error)
	:: !cancelled -> now++; cancelled = 1; givenLast = 0; cancelling = now; logged = RULE(UNKNOWN_CANCELLING_IS_LOGGED)
	:: given -> break
	od;
	/* The cut heals. */
	when(!dated && RULE(FIRST_VIEW_MENDS_DATES), order = order - OWN_ERROR);
	stands = !(logged && (cancelling > order || !RULE(CANCELLING_SPARES_THE_LATER)));
	require(!stands || givenLast, Revived);
	require(stands || !givenLast, Unfollowed)
}
