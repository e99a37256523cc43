/* protocol/zone/roll.go and switchgear/recall.go. An operator opens a section by hand and tells its node, which may be cut off or restart
 * at any time. Another switch on that line closes, and the verdict goes by when its closing fell due. */

#include "../common.pml"

/* Rules. */
#define HAND_SWITCH_IS_SHARED 1
#define ROLL_ASKS_BY_HAND_TOO 2
#define OPENING_IS_STORED 3

/* Situations. */
#define CLOSES_ON_AN_EXCUSE 1

byte Energised;

/* opened is the truth. The rest is what the node, its disk, the leader, the log and the other switch's last grant have of it. */
bit opened, known, stored, heard, logged, barred;
/* A node that has been told nothing answers a roll with an excuse. */
bit told = 1, excused;
bit due, stood, answered, cleared;

active proctype world() {
end:
	do
	:: atomic { !opened -> opened = 1; told = 1; known = 1; stored = RULE(OPENING_IS_STORED) }
	:: atomic { known = stored; told = stored } /* its node restarts */
	:: atomic { answered = due; when(told, heard = known); excused = !told }
	:: atomic { heard -> logged = 1 }
	:: atomic { logged -> stored = 0 }
	:: atomic { heard = logged; answered = 0 } /* a new leader */
	:: atomic { barred = heard; cleared = due && (answered || !RULE(ROLL_ASKS_BY_HAND_TOO)) }
	:: atomic { !due -> due = 1; stood = opened }
	:: atomic { due && !barred && (cleared || !RULE(HAND_SWITCH_IS_SHARED)) -> require(!stood, Energised); reach(CLOSES_ON_AN_EXCUSE, excused) }
	:: atomic { due -> due = 0; stood = 0; answered = 0; cleared = 0 }
	od
}
