/* Three relays and two modes, for the models of releases and of beginning. In FIRST the tail moves to a bridge, then the
 * middle, the head, and the tail again. In SECOND the head moves, and then the middle. A state has a digit for each relay,
 * head first: 0 is normal's group, 1 is FIRST's, 2 the bridge and 3 SECOND's. */

#define NORMAL 0
#define FIRST 1
#define SECOND 2

#define STATE(g) (g[0] * 100 + g[1] * 10 + g[2])
#define NOWHERE 9

/* How many of a mode's moves a state has made, if it lies on that order. */
#define ON_FIRST(s) ((s) == 0 -> 0 : ((s) == 2 -> 1 : ((s) == 12 -> 2 : ((s) == 112 -> 3 : ((s) == 111 -> 4 : NOWHERE)))))
#define ON_SECOND(s) ((s) == 0 -> 0 : ((s) == 300 -> 1 : ((s) == 330 -> 2 : NOWHERE)))
#define ON(mode, s) ((mode) == FIRST -> ON_FIRST(s) : ((mode) == SECOND -> ON_SECOND(s) : ((s) == 0 -> 0 : NOWHERE)))
#define MOVES(mode) ((mode) == FIRST -> 4 : (mode))
#define PROVEN(s) (ON_FIRST(s) != NOWHERE || ON_SECOND(s) != NOWHERE)

/* The relay of a mode's move, counted from 0, and its groups after and before that. */
#define MOVER(mode, m) ((mode) == FIRST -> ((m) == 3 -> 2 : 2 - (m)) : (m))
#define AFTER(mode, m) ((mode) == FIRST -> 1 + ((m) == 0) : 3)
#define BEFORE(mode, m) (2 * ((mode) == FIRST && (m) == 3))
