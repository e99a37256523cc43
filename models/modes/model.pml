/* Changes of mode, with their leases and switches. The device model has what lies between a relay's
 * node and its device, so here a relay moves as it takes a grant. */

#include "../common.pml"
#include "state.pml"
#include "leader.pml"

inline take() {
	what = KNOWN(n).grant; KNOWN(n).grant = 0;
	if
	:: node[n].follows <= l + 1 || n == GEAR && !RULE(SWITCH_FOLLOWS_TERM) ->
		when(node[n].follows != l + 1, forgetReport());
		node[n].follows = l + 1; KNOWN(n).dealt = 1; KNOWN(n).dealtGoing = KNOWN(n).going != 0;
		when(MEMORY && n == 0 && (KNOWN(n).saysOut || !KNOWN(n).saysUnknown || !RULE(UNKNOWN_KEEPS_MEMORY)), remembered = KNOWN(n).saysOut && RULE(GRANTS_NAME_OUT));
		when(MEMORY && n == 0 && l == 0, informed = KNOWN(n).saysOut);
		if
		:: n == GEAR -> permits = what - ASK
		:: n != GEAR && what >= STEP && (n == 0 || !chosen || KNOWN(n).restores) ->
			reach(PUT_BACK_BY_NEW_LOG, l == 1 && n == 1 && chosen && OURS.log.phase == LEAVING);
			when(n == 1, chosen = 0);
			printf("relay %d goes to step %d\n", n, what - STEP);
			reach(REVERSES_AHEAD, KNOWN(n).ahead && DEPOSED && OURS.log.phase == LEAVING);
			reach(DEPOSED_LEADER_SHIFTS, DEPOSED && node[1 - n].follows == 2);
			node[n].place = what - STEP; when(n == LEASED_RELAY, lease = 0; drifted = 0)
		:: n != GEAR && what == LEASE && node[n].place == 0 && OURS.leaseLeft > 0 -> lease = MAX(lease, OURS.leaseLeft + 1); drifted = drifted && lease > OURS.leaseLeft + 1
		:: n != GEAR /* refused */
		fi
	:: else
	fi;
	KNOWN(n).saysOut = 0; KNOWN(n).saysUnknown = 0; KNOWN(n).restores = 0; KNOWN(n).ahead = 0
}

inline nodeActs() {
	if
	:: node[n].follows != 0 && (n != GEAR || closing == 0 || !RULE(SWITCH_AT_REST)) ->
		l = node[n].follows - 1;
		node[n].told = node[n].place + 1; node[n].toldLease = n == LEASED_RELAY && lease > 0; node[n].toldNewest = KNOWN(n).dealt;
		node[n].toldGoing = KNOWN(n).dealtGoing; node[n].toldOut = n == 0 && remembered; node[n].toldLocal = n == 1 && chosen
	:: node[n].told != 0 -> hear()
	:: RESTARTS ->
		printf("node %d restarts\n", n);
		node[n].follows = 0; node[n].hasEpoch = 0; forgetReport(); when(n == GEAR, permits = 0);
		for (l : 0 .. TERMS - 1) { KNOWN(n).grant = 0; KNOWN(n).ahead = 0; KNOWN(n).dealt = 0; KNOWN(n).dealtGoing = 0; KNOWN(n).usable = 0; KNOWN(n).hasEpoch = 0 }
	:: EPOCHS && node[n].follows != 0 -> l = node[n].follows - 1; when(KNOWN(n).usable || !RULE(EPOCH_SHOWS_A_STAMP), node[n].hasEpoch = 1)
	:: n == GEAR && closing == 0 -> node[n].place = OPEN
	:: n == GEAR && closing == 0 && node[n].place == OPEN && permits != 0 -> closing = 1 + (permits == AWAY_PERMIT) * AWAY
	:: n == GEAR && closing != 0 -> node[n].place = closing - 1; closing = 0; printf("the switch closes to %d\n", node[n].place)
	:: else
	fi
}

inline tick() {
	if
	:: lease > 0 && !drifted -> drifted = 1
	:: DOWN(lease)
	fi;
	when(lease == 0, drifted = 0);
	DOWN(oldStamps);
	for (l : 0 .. TERMS - 1) { DOWN(OURS.lapse); DOWN(OURS.leaseLeft) }
}

/* The person takes the bypass off only on the word of the newest leader. */
inline person() {
	l = elected - 1;
	if
	:: bypassed = 1
	:: bypassed && !OUT && (CLOSED || !RULE(UNKNOWN_KEEPS_BYPASS) && OURS.log.phase == UNKNOWN || !(RULE(OPEN_KEEPS_BYPASS) && RULE(RETURN_WHEN_CLOSED)) && OURS.log.phase != UNKNOWN) -> bypassed = 0
	fi
}

/* What a lost log's leader knew can have no more effect, so states that differ only in that are counted once. */
inline bury() {
	OURS.log.phase = 0; OURS.log.away = 0; OURS.log.locked = 0; OUT = 0;
	OURS.sent = 0; OURS.notHome = 0; OURS.notAway = 0; OURS.doubts = 0; OURS.manned = 0; OURS.leftMade = 0; informed = 0;
	for (n : 0 .. NODES - 1) {
		KNOWN(n).least = 0; KNOWN(n).most = 0; KNOWN(n).dealt = 0; KNOWN(n).usable = 0;
		when(node[n].follows == 1, forgetReport())
	}
}

#define SIGNED (!KNOWN(n).ahead || OURS.majority || !RULE(STEP_AWAITS_MAJORITY))
#define FIRST node[0].place
#define SECOND node[RELAYS - 1].place

inline check() {
	require(bypassed || chosen || IN_ORDER(FIRST, SECOND), Unproven);
	reach(ENTERED_WITHOUT, FIRST == 2 && SECOND == 0 && stored.phase == ENTERED);
	require(lease == 0 || FIRST == 0, Unproven);
	reach(ENTERED_AFTER_LEASE, FIRST == 1 && KNOWN(LEASED_RELAY).grant == LEASE);
#if SWITCH
	require(node[GEAR].place != HOME || FIRST == 0, Uncovered);
	require(node[GEAR].place != AWAY || FIRST == LAST(0) && (bypassed || chosen || SECOND == LAST(RELAYS - 1)), Uncovered);
	reach(CLOSED_AWAY, node[GEAR].place == AWAY && node[GEAR].follows == TERMS)
#endif
}

active proctype world() {
	atomic {
		when(ONE_WAY, node[0].place = 1; node[NODES - 1].place = OPEN; stored.phase = ENTERING; stored.locked = 1);
		node[0].hasEpoch = EPOCHS; node[RELAYS - 1].hasEpoch = EPOCHS; /* from an earlier leader */
		elect(); i = 0
	}
	do
	:: atomic {
		if
		:: LEASES -> tick()
		:: choose(n, ONE_WAY, NODES - 1); nodeActs()
		:: choose(l, 0, elected - 1); choose(n, ONE_WAY, NODES - 1); when(KNOWN(n).grant != 0 && SIGNED, take())
		:: choose(l, LOST_LOG * (elected - 1), elected - 1); choose(n, ONE_WAY, NODES - 1);
			if
			:: n == GEAR -> turnToSwitch()
			:: else -> turnToRelay()
			fi
		:: l = elected - 1; if :: OURS.flying -> fly() :: else -> steer() fi
		:: BYPASS -> person()
		:: LOCAL -> chosen = 1; choose(SECOND, 0, 1)
		:: elected < TERMS -> l = elected; elected++; oldStamps = LEASES * HOLD; elect()
		fi;
		l = 0;
		when(LOST_LOG && DEPOSED, bury());
		check();
		n = 0; i = 0; what = 0
	}
	od
}
