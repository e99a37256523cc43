/* Bounds, rules and state of the modes model. Relay 0 moves first, then relay 1, and with a bridge
 * relay 0 once more. In normal, relay 1 may be leased. */

#ifndef TERMS
#define TERMS 1 /* with 2, a second leader is elected and the first carries on */
#endif
#ifndef BRIDGE
#define BRIDGE 0
#endif
#ifndef LEASES
#define LEASES 0 /* 1: with leases, on a clock that may lose a tick */
#endif
#ifndef RELAYS
#define RELAYS 2
#endif
#ifndef SWITCH
#define SWITCH 0 /* 1: the mode is a switch's, and is not proven with it Home */
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef LOST_LOG
#define LOST_LOG 0 /* 1: the second leader has an empty log, and only messages are left of the first */
#endif
#ifndef ONE_WAY
#define ONE_WAY 0 /* 1: the switch is open and relay 0 known to have moved, and the mode is never left */
#endif
#ifndef BYPASS
#define BYPASS 0 /* 1: a person may bypass relay 1, which the plan spares */
#endif
#ifndef MEMORY
#define MEMORY 0 /* 1: relay 0's node remembers a bypass, and leaders may do what needs relay 1 */
#endif
#ifndef LOCAL
#define LOCAL 0 /* 1: a person may leave relay 1 on any default */
#endif
#ifndef AHEAD
#define AHEAD 0 /* 1: steps are granted while the entry that opens or reverses their change is in flight */
#endif
#ifndef EPOCHS
#define EPOCHS 0 /* 1: a relay that reports an epoch is moved without a stamp */
#endif

/* Rules. */
#define MOVES_IN_ORDER 1
#define UNDO_IN_ORDER 2
#define COUNT_MOVE 3
#define ANSWER_TO_MOVE 4
#define LEASES_END_FIRST 5
#define LAPSE_ALLOWS_DRIFT 6
#define NO_LEASE_IN_CHANGE 7
#define OPEN_IN_LOG 8
#define CLOSE_WHEN_ARRIVED 9
#define OPEN_CHANGE_UNKNOWN 10
#define MOVE_NEEDS_STAMP 11
#define LOCKED_FIRST 12
#define AWAY_WHEN_CLOSED 13
#define AWAY_IN_LOG 14
#define REVOKED_FIRST 15
#define ANSWER_TO_REVOCATION 16
#define SWITCH_AT_REST 17
#define HOME_WHEN_UNLOCKED 18
#define SWITCH_FOLLOWS_TERM 19
#define SWITCH_NEEDS_STAMP 20
#define EMPTY_LOG_IS_UNKNOWN 21
#define RESUME_WITH_PERMIT 22
#define SWITCH_HEARD_FIRST 23
#define OUT_IN_LOG 24
#define SET_BEFORE_RETURN 25
#define ANSWER_TO_SETTING 26
#define RETURN_WHEN_CLOSED 27
#define UNKNOWN_KEEPS_BYPASS 28
#define OPEN_KEEPS_BYPASS 29
#define OUT_RULES_OUT 30
#define BEGIN_WITH_BYPASS 31
#define GRANTS_NAME_OUT 32
#define UNKNOWN_KEEPS_MEMORY 33
#define WAIT_IN_DOUBT 34
#define MEMORY_ONLY_DOUBTS 35
#define PUT_BACK_AS_OTHERS_ALLOW 36
#define STEP_AWAITS_MAJORITY 37
#define AHEAD_NEEDS_THREE 38
#define REPEAT_NEEDS_STEP 39
#define EPOCH_SHOWS_A_STAMP 40

/* Situations. */
#define ENTERED_AFTER_LEASE 1
#define SUCCESSOR_REVERSES 2
#define DEPOSED_LEADER_SHIFTS 3
#define CLOSED_AWAY 4
#define FOUND_IN_MODE 5
#define ENTERED_WITHOUT 6
#define RETURNED_IN_MODE 7
#define DOUBTED_IN_SERVICE 8
#define PUT_BACK_BY_NEW_LOG 9
#define REVERSES_AHEAD 10
#define STEPS_UNDER_A_REPEAT 11
#define SHIFTS_WITHOUT_STAMP 12

/* Verdicts: the relays are in a state that the plan has not proven; a switch is closed that they do not cover. */
byte Unproven, Uncovered;

#define HOLD 2
#define LAPSE(deadline) ((deadline) + 1 + RULE(LAPSE_ALLOWS_DRIFT))

#define LAST(r) (1 + BRIDGE * ((r) == 0))
#define IN_ORDER(first, second) (RELAYS == 1 || ((second) == 0 || (first) > 0) && ((first) < 2 || (second) > 0))
#define LEASED_RELAY (RELAYS - 1)
#define GEAR RELAYS
#define NODES (RELAYS + SWITCH)

#define NORMAL 0
#define ENTERING 1
#define ENTERED 2
#define LEAVING 3
#define UNKNOWN 4

#define HOME 0
#define OPEN 1
#define AWAY 2

/* A grant is one of these, or a step plus STEP. For the switch it is ASK plus its permits. */
#define ASK 1
#define LEASE 2
#define STEP 3
#define HOME_PERMIT 2
#define AWAY_PERMIT 4

typedef Log { byte phase; bit away, locked, out }

typedef Node {
	byte place; /* a relay's step, or the switch's position */
	bit hasEpoch;
	byte follows; /* a leader plus 1, or 0 */
	/* A report on its way to that leader: a place plus 1, whether it has a lease, and whether it answers the newest grant. */
	byte told; bit toldLease, toldNewest;
	bit toldGoing; /* it answers a grant of the step that the leader has on its way */
	bit toldOut, toldLocal /* what remembered and chosen were */
}

typedef Known {
	byte least, most;
	byte grant; /* on its way. A newer one takes its place, as if it had arrived just before or never */
	bit saysOut, saysUnknown, restores; /* of that grant */
	bit ahead; /* that grant waits for signatures on the entry in flight */
	byte going; bit dealtGoing; /* a step that it repeats until it is sure, and whether the node has dealt with any grant of it */
	bit dealt; /* the node has dealt with the newest */
	bit usable; /* there is a usable stamp from the present boot */
	bit hasEpoch; /* that boot has reported one */
}

typedef Leader {
	Log log;
	byte lapse, leaseLeft;
	byte sent; /* the switch's last permits */
	bit notHome, notAway;
	bit doubts, manned, leftMade;
	bit flying, majority /* its last phase is not certified, and a majority has signed it */
}

Node node[NODES];
Leader leader[TERMS];
Known known[TERMS * NODES];
#define KNOWN(n) known[l * NODES + (n)]
#define OURS leader[l]

Log stored;
byte elected = 1;
#define DEPOSED (l + 1 < elected)
byte oldStamps; /* how long a lease from the first leader can still run, once there is a second */

byte lease; /* ticks left, plus 1, while the relay is on a leased group */
bit drifted;
bit bypassed;
bit declared; /* a log has had relay 1 out, and none has let it back in */
bit informed; /* the last grant that relay 0 took was sent while relay 1 was out */
bit remembered; /* by relay 0's node */
bit chosen; /* relay 1 is where a person left it */
byte permits, closing; /* the switch's; closing is a position plus 1 while a command is in flight */

/* Scratch, zero between steps. */
byte l, n, i, what;
