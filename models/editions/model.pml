/* protocol/ledger/standing.go and operator/register.go. One API gives an order. Another, which has not heard of that edition,
 * cancels its own of the same name, once or twice. Both list two feeders, and a third zone may keep the order.
 * Each API's clock may read anything. Whatever has been sent may arrive at any later time, again and again. */

#include "../common.pml"

/* Rules. */
#define CANCELLING_OVERRULES 1
#define CANCELLING_IS_DATED_AGAIN 2
#define NO_EDITION_OUTLASTS 3
#define DATE_FOLLOWS_THE_KNOWN 4
#define OVERRULED_COPY_ENDS 5
#define FOLLOWED_ORDER_STAYS 6
#define FOLLOWED_ORDER_RETURNS 7

byte Revived, Undone, Unfollowed;

#define NONE 0
#define STANDS 1
#define ENDED 2
#define KEEPER 2
#define LATEST 4

byte order[3], cancelled[2]; /* each log's note on the order, and the date of its cancelling */
byte given, passedOn, cancelling[2]; /* the dates of what has been sent */
bit ending; /* some API has concluded that the order is cancelled */
byte reached[2]; /* how many of the cancellings each feeder has answered */

/* These only judge. */
byte confirmed;
bit lastWord;

#define COUNT ((cancelling[0] > 0) + (cancelling[1] > 0))
#define LOGGED MAX(cancelled[0], cancelled[1])
#define SAVED (order[0] == STANDS || order[1] == STANDS || order[KEEPER] == STANDS)
#define FOLLOWED (order[0] == STANDS || order[1] == STANDS)
#define OVERRULES(z) (cancelled[z] > given && order[z] != STANDS)
#define SOMEWHERE (OVERRULES(0) || OVERRULES(1))
#define TAKES(z, date) (date > 0 && order[z] == NONE && (cancelled[z] <= date || !RULE(CANCELLING_OVERRULES)))
#define MAY_END (SAVED && !ending && RULE(OVERRULED_COPY_ENDS) && (RULE(FOLLOWED_ORDER_STAYS) -> OVERRULES(0) && OVERRULES(1) : SOMEWHERE))
#define MAY_RETURN (FOLLOWED && SOMEWHERE && passedOn < LOGGED && RULE(FOLLOWED_ORDER_RETURNS))
#define QUIET(z) (reached[z] == COUNT && !TAKES(z, given) && !TAKES(z, passedOn))
#define AT_REST (QUIET(0) && QUIET(1) && !MAY_END && !MAY_RETURN && !(ending && SAVED))

active proctype world() {
	byte z, n, clock;
	do
	:: atomic {
		choose(z, 0, 1);
		choose(n, 0, 1);
		choose(clock, 1, LATEST);
		if
		:: !given -> given = clock
		:: !given && LOGGED == MAX(cancelling[0], cancelling[1]) ->
			lastWord = 1;
			given = (RULE(DATE_FOLLOWS_THE_KNOWN) -> MAX(clock, LOGGED + 1) : clock)
		:: n == COUNT -> cancelling[n] = MAX(clock, cancelling[0] + 1); lastWord = 0

		:: TAKES(z, given) || TAKES(z, passedOn) -> order[z] = STANDS
		:: given && order[KEEPER] == NONE -> order[KEEPER] = STANDS
		:: cancelling[n] ->
			when(!cancelled[z] || RULE(CANCELLING_IS_DATED_AGAIN), cancelled[z] = MAX(cancelled[z], cancelling[n]));
			reached[z] = MAX(reached[z], n + 1)
		:: MIN(reached[0], reached[1]) > n && !(FOLLOWED && RULE(NO_EDITION_OUTLASTS)) -> confirmed = MAX(confirmed, cancelling[n])

		:: MAY_END -> ending = 1
		:: MAY_RETURN -> passedOn = LOGGED
		:: ending -> require(order[z] != STANDS, Undone); order[z] = ENDED
		:: ending -> order[KEEPER] = ENDED
		:: skip
		fi;
		require(!(confirmed > given && FOLLOWED), Revived);
		when(AT_REST && (SAVED || lastWord), require(order[0] == STANDS && order[1] == STANDS, Unfollowed));
		z = 0; n = 0; clock = 0
	}
	od
}
