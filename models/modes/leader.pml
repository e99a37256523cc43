/* protocol/switching/change.go, and modes.go and switches.go in protocol/zone. A leader may try any
 * change at any time, which covers every sequence of orders and requests. A deposed one logs nothing. */

#define MADE(r, step) (KNOWN(r).least >= (step))
#define UNDONE(r, step) (KNOWN(r).most < (step))
#define SURE(r) (KNOWN(r).least == KNOWN(r).most)
#define AT(r, step) (SURE(r) && KNOWN(r).most == (step))
#define OUT OURS.log.out
#define ALL_THERE (AT(0, LAST(0)) && (OUT || AT(RELAYS - 1, LAST(RELAYS - 1))))
#define ALL_BACK (AT(0, 0) && (OUT || AT(RELAYS - 1, 0)))
#define CLOSED (OURS.log.phase == NORMAL || OURS.log.phase == ENTERED)
#define PLACE (OURS.log.phase == ENTERED || OURS.log.phase == ENTERING)

#define MAY_GO (RELAYS == 1 || (n == 1 -> !OUT && MADE(0, 1) : OUT || KNOWN(0).most == 0 || MADE(RELAYS - 1, 1)))
#define MAY_RETURN (RELAYS == 1 || (n == 1 -> !OUT && UNDONE(0, 2) : OUT || KNOWN(0).most == 2 || UNDONE(RELAYS - 1, 1)))

inline send(content) {
	KNOWN(n).grant = content; KNOWN(n).dealt = 0; KNOWN(n).restores = 0; KNOWN(n).ahead = OURS.flying && content >= STEP;
	when(n == 1 && content >= STEP, OURS.leftMade = 0);
	when(MEMORY && n == 0, KNOWN(n).saysOut = OUT; KNOWN(n).saysUnknown = OURS.log.phase == UNKNOWN);
	when(node[n].follows == l + 1, node[n].toldNewest = 0)
}

inline enter(next) {
	printf("leader %d goes to phase %d\n", l, next);
	OURS.log.phase = next;
	OURS.flying = AHEAD && (next == ENTERING || next == LEAVING);
	when(!OURS.flying && (RULE(OPEN_IN_LOG) || next != ENTERING), stored.phase = next)
}

/* The recovery model shows that three agents keep a signed entry through a lost disk, and that five may not until their leader has it certified. */
inline fly() {
	if
	:: OURS.majority -> OURS.flying = 0; OURS.majority = 0; stored.phase = OURS.log.phase; for (i : 0 .. RELAYS - 1) { KNOWN(i).ahead = 0 }
	:: else -> OURS.majority = 1; when(RULE(AHEAD_NEEDS_THREE), stored.phase = OURS.log.phase)
	fi
}

inline sendStep(step) { send(STEP + (step)); KNOWN(n).going = AHEAD * KNOWN(n).grant }

/* The operator may leave the bypass out only if it is not for them alone to know: the node has had the last grant. */
inline begin() {
	if
	:: bypassed -> declared = 1; stored.out = RULE(BEGIN_WITH_BYPASS)
	:: !declared || known[0].grant == 0 && informed
	fi
}

inline elect() {
	printf("leader %d is elected\n", l);
	when(LOST_LOG && l > 0, stored.phase = UNKNOWN * RULE(EMPTY_LOG_IS_UNKNOWN); stored.away = 0; stored.locked = 0; stored.out = 0);
	when(MEMORY && l > 0, begin());
	OURS.log.phase = stored.phase; OURS.log.away = stored.away; OURS.log.locked = stored.locked; OUT = stored.out;
	OURS.lapse = LEASES * LAPSE(HOLD);
	for (i : 0 .. RELAYS - 1) {
		if
		:: stored.phase == NORMAL
		:: stored.phase == ENTERED || stored.phase == LEAVING && !RULE(OPEN_CHANGE_UNKNOWN) -> KNOWN(i).least = LAST(i); KNOWN(i).most = LAST(i)
		:: else -> KNOWN(i).most = LAST(i)
		fi
	};
	when(ONE_WAY, KNOWN(0).least = 1; KNOWN(0).most = 1);
	when(OUT, KNOWN(RELAYS - 1).least = 0; KNOWN(RELAYS - 1).most = 1)
}

inline steer() {
	if
	:: OURS.log.phase == NORMAL && (OURS.lapse == 0 || !RULE(LEASES_END_FIRST)) && (!SWITCH || OURS.log.locked || !RULE(LOCKED_FIRST)) -> enter(ENTERING)
	:: OURS.log.phase == LEAVING -> enter(ENTERING)
	:: OURS.log.phase == ENTERING && (ALL_THERE || !RULE(CLOSE_WHEN_ARRIVED)) -> enter(ENTERED)
	:: !ONE_WAY && (OURS.log.phase == ENTERING || OURS.log.phase == ENTERED) && (!OURS.log.away || !RULE(REVOKED_FIRST)) -> enter(LEAVING)
	:: OURS.log.phase == LEAVING && ALL_BACK -> enter(NORMAL)
	:: OURS.log.phase == UNKNOWN && (OUT || !OURS.doubts || !RULE(WAIT_IN_DOUBT)) && SURE(0) && (OUT || SURE(RELAYS - 1) && IN_ORDER(KNOWN(0).most, KNOWN(RELAYS - 1).most)) ->
		reach(FOUND_IN_MODE, ALL_THERE && node[NODES - 1].place == AWAY);
		if
		:: ALL_BACK -> enter(NORMAL)
		:: !ALL_BACK -> enter(ENTERING); OURS.log.locked = SWITCH; OURS.log.away = SWITCH && ALL_THERE && RULE(RESUME_WITH_PERMIT)
		/* The same groups may be those of an operator's mode, which has no permit. */
		:: !ALL_BACK && (OURS.notAway || !RULE(SWITCH_HEARD_FIRST)) -> enter(ENTERING); OURS.log.locked = SWITCH
		fi
	:: bypassed || OURS.doubts && !RULE(MEMORY_ONLY_DOUBTS) -> OUT = 1; declared = MEMORY
	:: OURS.doubts && !bypassed -> reach(DOUBTED_IN_SERVICE, true); OURS.doubts = 0
	/* A lease, or a mode that does not spare the relay. */
	:: MEMORY && OURS.log.phase == NORMAL && (!OUT || !RULE(OUT_RULES_OUT)) -> require(!declared, Unproven)
	:: OUT && (CLOSED || !RULE(RETURN_WHEN_CLOSED) && OURS.log.phase != UNKNOWN) && (AT(RELAYS - 1, PLACE) && !OURS.manned || !RULE(SET_BEFORE_RETURN)) ->
		reach(RETURNED_IN_MODE, l == TERMS - 1 && PLACE);
		OUT = 0; declared = 0
	:: SWITCH && OURS.notHome && OURS.log.phase != UNKNOWN -> OURS.log.locked = 1
	:: SWITCH && OURS.log.phase == NORMAL -> OURS.log.locked = 0
	:: SWITCH && (OURS.log.phase == ENTERED || OURS.log.phase == ENTERING && !RULE(AWAY_WHEN_CLOSED)) -> OURS.log.away = 1
	:: SWITCH && OURS.notAway -> OURS.log.away = 0
	:: else
	fi;
	OURS.doubts = OURS.doubts && OURS.log.phase == UNKNOWN;
	stored.out = OUT && RULE(OUT_IN_LOG); stored.locked = OURS.log.locked; stored.away = OURS.log.away && RULE(AWAY_IN_LOG)
}

/* A released relay whose turn has come goes on with the change. Only a closed switch makes that matter. */
#define ITS_TURN (SWITCH && OURS.log.phase == ENTERING && MADE(0, 1))
#define MAY_SHIFT (SURE(n) && (OUT || !OURS.manned) && (KNOWN(n).usable || KNOWN(n).hasEpoch || !RULE(MOVE_NEEDS_STAMP)))

inline turnToRelay() {
	if
	:: send(ASK)
	:: KNOWN(n).going && (KNOWN(n).usable || KNOWN(n).hasEpoch) && !OURS.flying -> send(KNOWN(n).going)
	:: OURS.log.phase == ENTERING && MAY_SHIFT && KNOWN(n).most < LAST(n) && (MAY_GO || !RULE(MOVES_IN_ORDER)) ->
		reach(SHIFTS_WITHOUT_STAMP, !KNOWN(n).usable);
		sendStep(KNOWN(n).most + 1);
		when(RULE(COUNT_MOVE), KNOWN(n).most++)
	:: OURS.log.phase == LEAVING && MAY_SHIFT && KNOWN(n).least > 0 && (MAY_RETURN || !RULE(UNDO_IN_ORDER)) ->
		reach(SUCCESSOR_REVERSES, l == 1 && n == 0 && leader[0].log.phase == ENTERING);
		sendStep(KNOWN(n).least - 1);
		when(RULE(COUNT_MOVE), KNOWN(n).least--)
	:: OUT && n == 1 && (CLOSED || !RULE(RETURN_WHEN_CLOSED)) && KNOWN(n).usable ->
		send(STEP + PLACE); KNOWN(n).restores = OURS.manned;
		when(RULE(ANSWER_TO_SETTING), KNOWN(n).least = 0; KNOWN(n).most = 1)
	:: LOCAL && n == 1 && OURS.manned && !OUT && OURS.log.phase != UNKNOWN && KNOWN(n).usable ->
		if
		:: MADE(1, 1) || !UNDONE(1, 1) && MADE(0, 2) || !RULE(PUT_BACK_AS_OTHERS_ALLOW) -> send(STEP + 1); KNOWN(n).restores = 1
		/* It may stay where the person left it, if that is in order and nothing is on its way to it. */
		:: !SURE(1) && MADE(0, 1) && OURS.leftMade -> KNOWN(n).least = 1
		:: ITS_TURN -> send(STEP + 1); KNOWN(n).restores = 1; KNOWN(n).most = 1
		:: !ITS_TURN && (UNDONE(1, 1) || !MADE(1, 1) && UNDONE(0, 2)) -> send(STEP); KNOWN(n).restores = 1
		:: else
		fi
	:: LEASES && n == LEASED_RELAY && KNOWN(n).usable && (OURS.log.phase == NORMAL || !RULE(NO_LEASE_IN_CHANGE)) ->
		OURS.leaseLeft = (DEPOSED -> oldStamps : HOLD); OURS.lapse = MAX(OURS.lapse, LAPSE(OURS.leaseLeft));
		send(LEASE)
	fi
}

inline turnToSwitch() {
	if
	:: what = 0
	:: !ONE_WAY && !OURS.log.locked && OURS.log.phase != UNKNOWN || !RULE(HOME_WHEN_UNLOCKED) -> what = HOME_PERMIT
	:: OURS.log.away -> what = AWAY_PERMIT
	fi;
	when(!KNOWN(n).usable && RULE(SWITCH_NEEDS_STAMP), what = 0);
	OURS.sent = what; OURS.notHome = OURS.notHome && what != HOME_PERMIT; OURS.notAway = OURS.notAway && what != AWAY_PERMIT;
	send(ASK + what)
}

inline forgetReport() { node[n].told = 0; node[n].toldLease = 0; node[n].toldNewest = 0; node[n].toldGoing = 0; node[n].toldOut = 0; node[n].toldLocal = 0 }

#define STEPPED (node[n].toldGoing && (STEP + what == KNOWN(n).going || !RULE(REPEAT_NEEDS_STEP)))

inline hear() {
	l = node[n].follows - 1; what = node[n].told - 1;
	when(!DEPOSED, KNOWN(n).usable = 1);
	KNOWN(n).hasEpoch = node[n].hasEpoch && !KNOWN(n).usable;
	when(node[n].toldOut && OURS.log.phase == UNKNOWN, OURS.doubts = 1);
	when(LOCAL && n == 1, OURS.manned = node[n].toldLocal; OURS.leftMade = OURS.manned && node[n].toldNewest && what == 1);
	if
	:: n == GEAR && (node[n].toldNewest || !RULE(ANSWER_TO_REVOCATION)) ->
		OURS.notHome = OURS.sent != HOME_PERMIT && what != HOME; OURS.notAway = OURS.sent != AWAY_PERMIT && what != AWAY
	:: n != GEAR && (node[n].toldNewest || STEPPED || !RULE(ANSWER_TO_MOVE)) && (!node[n].toldLocal || OURS.log.phase == UNKNOWN) ->
		reach(STEPS_UNDER_A_REPEAT, KNOWN(n).grant >= STEP);
		KNOWN(n).least = what; KNOWN(n).most = what; KNOWN(n).going = 0; KNOWN(n).dealtGoing = 0;
		when(n == LEASED_RELAY && node[n].toldNewest && !node[n].toldLease, OURS.lapse = 0)
	:: else
	fi;
	forgetReport()
}
