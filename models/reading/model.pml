/* protocol/relay/fresh.go and memory.go. A node hears of a move, is granted it, stores it, reads its relay and selects.
 * The relay shows no local control and its reports are lost, so a choice is one press of a key, which only a reading shows.
 * A person may choose whenever the node waits for anything: its grant, its disk, its device, or its own restart.
 * It has no time. So the eighth of a reading for which a slow relay's last one serves an order for fire counts as part of that reading. */

#include "../common.pml"

/* Rules. */
#define READ_AFTER_GRANT 1
#define READ_AFTER_STORE 2
#define STORE_AFTER_GRANT 3

/* Situations. */
#define READS_WHILE_STORING 1

#define BASE 0
#define NEXT 1
#define OTHER 2

/* A person's choice is written over, or is taken for the zone's though the node was not making that move. */
byte Undone;

byte group, seen;
/* chosen is set while the group is a person's, and excused if the node had been granted that very move. */
bit chosen, excused;
bit up = 1, hinted, granted, making, storing, stored, asking, looked, overlapped;

#define READY (up && granted && stored && looked && seen == BASE)

init {
end:
	do
	:: atomic { READY -> require(!chosen, Undone); reach(READS_WHILE_STORING, overlapped); group = NEXT; seen = NEXT }
	:: atomic {
		!READY ->
		if
		:: group == BASE -> choose(group, NEXT, OTHER); chosen = 1; excused = making
		:: up && !hinted -> hinted = 1; looked = 0
		:: hinted && !granted -> granted = 1; making = 1; excused = chosen; when(RULE(READ_AFTER_GRANT), looked = 0)
		:: (granted || hinted && !RULE(STORE_AFTER_GRANT)) && !stored && seen == BASE -> storing = 1
		:: storing -> storing = 0; stored = 1; when(RULE(READ_AFTER_STORE), looked = 0)
		:: up && !asking -> asking = 1; looked = 0; overlapped = storing
		:: asking -> asking = 0; looked = 1; seen = group
		:: up -> up = 0; hinted = 0; granted = 0; storing = 0; asking = 0; looked = 0; making = making && stored
		/* A node that starts takes a group that its disk names for the zone's. A new leader knows no better. */
		:: !up -> up = 1; seen = group; require(!(chosen && group == NEXT && stored) || excused, Undone)
		fi
	}
	od
}
