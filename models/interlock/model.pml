/* Two transfers share a feeder, and no zone logs their permits. Each is asked for through its own API, which first checks
 * the other's node. They are never both in force. A node that restarts does not know its position, and fails the check. */

#include "../common.pml"

#define TRIES 3

/* Rules. */
#define CHECK_OVERTAKES 1
#define START_IS_A_RIVAL 2

/* Situations. */
#define GIVEN_AT_A_LATER_TRY 1

byte Uncovered;

mtype = { Idle, Dated, Checked };

/* now counts what the nodes do, and stands for both of their clocks. */
byte now, date[2], checkedAt[2], tries[2];
mtype step[2] = Idle;
bit inForce[2], unknown[2], restarted;

active proctype world() {
	byte t;
	do
	:: atomic {
		choose(t, 0, 1);
		if
		:: step[t] == Idle && tries[t] < TRIES -> tries[t]++; date[t] = now; step[t] = Dated
		:: step[t] == Dated ->
			now++;
			when(RULE(CHECK_OVERTAKES), checkedAt[1 - t] = now);
			step[t] = (inForce[1 - t] || unknown[1 - t] -> Idle : Checked)
		:: step[t] == Checked ->
			step[t] = Idle;
			when(checkedAt[t] <= date[t], inForce[t] = 1; unknown[t] = 0);
			require(!inForce[0] || !inForce[1], Uncovered);
			reach(GIVEN_AT_A_LATER_TRY, inForce[t] && tries[t] > 1 && tries[1 - t] > 0)
		:: printf("it is withdrawn\n"); inForce[t] = 0; unknown[t] = 0
		:: !restarted -> printf("its node restarts\n"); restarted = 1; now++; unknown[t] = 1; checkedAt[t] = (RULE(START_IS_A_RIVAL) -> now : 0)
		fi;
		t = 0
	}
	od
}
