/* Switching, leases and permits: whatever happens, each active relay is on a group that is
 * valid on the true grid, and trails its primary. */

#include "../common.pml"
#include "state.pml"
#include "network.pml"
#include "relay.pml"
#include "site.pml"
#include "leader.pml"

inline tick() {
	printf("tick\n");
	for (r : 0 .. RELAYS - 1) { tickRelay() }
	for (l : 0 .. LEADERS - 1) { tickLeader() }
	AGE(succession, NOW - HOLD(RELAYS - 1));
	for (i : 0 .. ZONES - 1) { AGE(promise[i].deadline, NOW) }
	for (i : 0 .. count - 1) {
		AGE(net[i].deadline, (net[i].kind == WISH -> TOO_SHORT : NOW));
		AGE(net[i].later.latest, NOW - STAGGER)
	}
}

inline relayActs() {
	choose(r, 0, RELAYS - 1);
	if
	:: d_step { relay[r].follows != 0 -> report() }
	:: d_step { relay[r].deadline == NOW -> fallBack() }
	:: d_step { HAS(RELAY_RESTARTS, r) -> restartRelay(); skip }
	:: else
	fi
}

inline siteActs() {
	if
	:: !wish -> wish = 1; printf("the wish rises\n")
	:: d_step { wish && !transferred -> lowerWish(); skip }
	:: SITE == TRANSFER && (transferred || wish && CAPS) -> transferred = !transferred; printf("the tie moves\n")
	:: d_step { SITE_RESTARTS -> restartSite(); skip }
	:: choose(l, 0, elected - 1);
		if
		:: d_step { promise[ZONE(l)].follows == l + 1 -> reportWish() }
		/* A renewal only binds the site, so it may come at any time. */
		:: promise[ZONE(l)].deadline = MIN(NOW + PROMISE, MAX(promise[ZONE(l)].deadline, NOW) + 1)
		fi
	fi
}

inline leaderTurnsToRelay() {
	if
	:: ZONES == 1 -> choose(r, 0, RELAYS - 1)
	:: else -> r = l
	fi;
	if
	:: d_step { !KNOWN(r).met -> meetRelay(); skip }
	:: d_step { KNOWN(r).met -> send(GRANT, r) } /* only asks for a report */
	:: (KNOWN(r).usable || KNOWN(r).hasEpoch) && (KNOWN(r).met || LOSSY) ->
		choose(g, 1, GROUPS);
		d_step { mayGrant() }
		when(ok, choose(until, NOW, limit); d_step { grant() })
	fi
}

inline leaderTurnsToSite() {
	if
	:: d_step { !OUR_SITE.met -> meetSite(); skip }
	:: d_step { OUR_SITE.met -> answerSite() }
	:: d_step { AWAITS_PERMIT -> tryPermit(); skip }
	fi
}

inline deliverOrLose() {
	d_step { copy(m, net[at]); remove(at); l = m.leader; r = m.node }
	if
	:: m.kind == GRANT ->
		if
		:: LOSSY && m.group != INACTIVE -> m.group = INACTIVE /* refused */
		:: skip
		fi;
		d_step { takeGrant() }
	:: d_step { m.kind == REPORT -> takeReport() }
	:: d_step { m.kind == PERMIT -> takePermit() }
	:: d_step { m.kind == WISH -> takeWish() }
	:: LOSSY
	fi
}

inline check() {
	level = TRUE_LEVEL;
	for (r : 0 .. RELAYS - 1) {
		g = relay[r].group;
		require(g == INACTIVE || g >= FLOOR(level), Invalid);
		when(g != INACTIVE && HAS_PRIMARY(r), limit = LEAST(level, relay[r + 1].group); require(g >= limit, Uncoordinated))
	}
	g = relay[RELAYS - 1].group;
	reach(ALL_FASTEST, relay[0].group == 1 && g == 1);
	reach(PICKUP_DELAYS_FALLBACK, relay[0].group == 1 && relay[0].deadline == NOW);
	reach(INACTIVE_UNDER_FAST_BACKUP, relay[0].group == 1 && g == INACTIVE);
	reach(PERMITTED_BY_ONE_ZONE, knownSite[0].permit && promise[0].cap && !promise[ZONES - 1].cap && g == 1);
	reach(PERMITTED_TRANSFER, transferred && knownSite[0].permit && knownSite[LEADERS - 1].permit)
}

#define MAY_BE_LATE(message) (ANY_LATE || message.leader == 0 && (message.kind == GRANT || message.kind == PERMIT))

active proctype world() {
	d_step {
		for (r : 0 .. RELAYS - 1) {
			fallBack(); relay[r].follows = ZONE(r) + 1;
			when(STAMPLESS, relay[r].hasEpoch = true; relay[r].deadline = NOW + HOLD(r)) /* from an earlier leader */
		}
		for (l : 0 .. ZONES - 1) { elect(); promise[l].follows = l + 1 }
		skip
	}
	do
	:: atomic {
		if
		:: d_step { tick(); skip }
		:: relayActs()
		:: SITE -> siteActs()
		:: choose(l, 0, elected - 1);
			if
			:: leaderTurnsToRelay()
			:: SITE -> leaderTurnsToSite()
			fi
		:: d_step { elected < LEADERS -> l = elected; elected++; succession = NOW; elect(); skip }
		:: count > 0 -> choose(at, 0, count - 1); goto arrive
		fi;
		if
		:: count > LATE || count > 0 && !MAY_BE_LATE(net[count - 1]) ->
			at = count - 1;
arrive:			deliverOrLose()
		:: else
		fi;
		d_step {
			when(SITE, settle());
			check();
			l = 0; r = 0; g = 0; until = 0; at = 0; i = 0; j = 0; limit = 0; ok = 0; level = 0;
			copy(m, blank)
		}
	}
	od
}
