/* protocol/switching, and the leader in protocol/zone. The leader may try any grant at any
 * time, which covers every sequence of epochs. */

#define OUR_SITE knownSite[l]
#define GOVERNS(r) (ZONES == 1 || l == (r))

#define LOWEST(r) (KNOWN(r).may.latest <= EXPIRED -> DEFAULT : LOW(KNOWN(r).may))
#define HIGHEST(r) MAX(KNOWN(r).may.high, 1)
#define BEHIND(p) SINCE(KNOWN(p).earliest - RULE(STAGGER_IN_ORDER) * STAGGER, NOW - STAGGER)
#define PERMITTED (OUR_SITE.promised == PAST || OUR_SITE.cap || OUR_SITE.permit && RULE(COUNT_PERMIT))

/* A stamp is usable only if it arrived before any successor was elected. The recovery model
 * checks that a majority's confirmation shows this. */
#define CONFIRMABLE (!DEPOSED(l) || !RULE(CONFIRM_STAMPS))
/* The leader is given the newest stamp that it could have, with no doubt about its age. An
 * older one is as good as a shorter hold. */
#define STAMP (CONFIRMABLE -> NOW : succession)

inline elect() {
	printf("leader %d is elected\n", l);
	OUR_SITE.met = true;
	for (r : 0 .. RELAYS - 1) {
		KNOWN(r).met = true;
		when(GOVERNS(r), set(KNOWN(r).may, (RULE(ELECTION_ASSUMES_ALL) -> 1 : DEFAULT), DEFAULT,
			(RULE(ELECTION_WAITS_HOLD) -> NOW + HOLD(r) : PAST)))
	}
}

/* primariesAllow sets ok and limit for relay r on group g. */
inline primariesAllow(needsValid, needsOrder) {
	ok = g >= FLOOR(level) || !needsValid;
	limit = NEVER;
	if
	:: HAS_PRIMARY(r) ->
		ok = ok && (g >= LEAST(level, HIGHEST(r + 1)) || !RULE(TRAIL_PRIMARIES));
		when(g < LEAST(level, DEFAULT) && needsOrder, limit = BEHIND(r + 1))
	:: else
	fi
}

/* mayGrant sets ok, and limit to the latest deadline that is allowed. */
inline mayGrant() {
	level = SITE && (PERMITTED || g < KNOWN(r).reported && OUR_SITE.wish);
	primariesAllow(RULE(VALID_GROUP), RULE(LEASE_ORDER));
	if
	:: ok && (KNOWN(r).may.latest <= limit || !RULE(OLD_LEASE_IN_ORDER))
	:: else ->
		ok = KNOWN(r).on != INACTIVE && g >= HIGHEST(r);
		limit = (RULE(SLOWER_KEEPS_LEASE) -> PAST : NEVER)
	fi;
	when(HAS_BACKUP(r) && g > KNOWN(r).on && RULE(BACKUPS_FIRST), ok = ok && LOWEST(r - 1) >= LEAST(level, g));
	reach(GRANT_WITHOUT_STAMP, ok && !KNOWN(r).usable && g < KNOWN(r).on);
	limit = (KNOWN(r).usable -> MIN(limit, STAMP + HOLD(r)) : PAST)
}

inline grant() {
	printf("leader %d grants relay %d group %d, for %d\n", l, r, g, until - NOW);
	limit = SINCE(until, NOW);
	when(KNOWN(r).may.latest <= EXPIRED, set(KNOWN(r).may, DEFAULT, DEFAULT, PAST); KNOWN(r).on = INACTIVE);
	when(RULE(WIDEN_ON_GRANT), widen(KNOWN(r).may, g, g, limit));
	when(relay[r].follows == l + 1, widen(relay[r].later, g, g, limit));
	for (i : 0 .. count - 1) {
		when((IS(GRANT, r) || IS(REPORT, r)) && OURS, widen(net[i].later, g, g, limit))
	}
	m.group = g; m.deadline = limit;
	when(!RULE(HOLD_FROM_STAMP), m.span = until - NOW);
	when(KNOWN(r).met || !RULE(SEALED_TO_BOOT), send(GRANT, r))
}

inline meetRelay() {
	KNOWN(r).met = true; KNOWN(r).usable = false; KNOWN(r).hasEpoch = false; KNOWN(r).reported = INACTIVE;
	when(RULE(FORGET_GROUP_AT_BOOT), KNOWN(r).on = INACTIVE);
	drop(count, IS(REPORT, r) && OURS)
}

inline takeReport() {
	printf("leader %d hears that relay %d is on group %d, for %d\n", l, r, m.group, m.span);
	when(RULE(NEWEST_REPORT), drop(at, IS(REPORT, r) && OURS));
	limit = (RULE(EARLIEST_FROM_SENDING) -> m.deadline : SINCE(NOW + m.span, NOW));
	when(HAS_BACKUP(r), KNOWN(r).earliest = MAX(KNOWN(r).earliest, limit));
	limit = NOW + m.span;
	when(KNOWN(r).on != INACTIVE, limit = MIN(limit, KNOWN(r).may.latest));
	KNOWN(r).on = m.group;
	when(SITE == TRANSFER && ZONES == 1, KNOWN(r).reported = m.group);
	KNOWN(r).usable = KNOWN(r).usable || CONFIRMABLE;
	KNOWN(r).hasEpoch = !KNOWN(r).usable && (m.hasEpoch || !RULE(FIRST_GRANT_NEEDS_STAMP));
	set(KNOWN(r).may, m.group, m.group, limit);
	when(RULE(KEEP_UNANSWERED), widen(KNOWN(r).may, m.later.low, m.later.high, m.later.latest))
}

inline meetSite() {
	OUR_SITE.met = true; OUR_SITE.usable = false; OUR_SITE.answered = false; OUR_SITE.outdated = false;
	drop(count, IS(WISH, 0) && OURS)
}

inline takeWish() {
	printf("leader %d hears wish %d and cap %d\n", l, m.wish, m.cap);
	when(RULE(NEWEST_REPORT), drop(at, IS(WISH, 0) && OURS));
	/* Two outdated numbers are taken to differ: forgetting a permit is the bolder choice. */
	when(!OUR_SITE.answered || OUR_SITE.outdated || m.outdated, OUR_SITE.permit = 0);
	OUR_SITE.answered = true; OUR_SITE.outdated = m.outdated; OUR_SITE.wish = m.wish; OUR_SITE.cap = m.cap;
	OUR_SITE.promised = m.deadline;
	OUR_SITE.usable = OUR_SITE.usable || CONFIRMABLE
}

#define AWAITS_PERMIT (OUR_SITE.wish && !OUR_SITE.cap && !OUR_SITE.permit && \
	(OUR_SITE.usable || OUR_SITE.answered && !RULE(PERMIT_NEEDS_STAMP)))

inline tryPermit() {
	level = 1;
	OUR_SITE.permit = 1;
	for (r : 0 .. RELAYS - 1) {
		if
		:: GOVERNS(r) ->
			g = LOWEST(r);
			primariesAllow(RULE(PERMIT_VALID), RULE(PERMIT_LEASE_ORDER));
			when(!ok || KNOWN(r).may.latest > limit, OUR_SITE.permit = 0)
		:: else
		fi
	}
}

inline answerSite() {
	m.cap = OUR_SITE.answered && OUR_SITE.permit; m.outdated = OUR_SITE.outdated;
	send(PERMIT, 0)
}

inline tickLeader() {
	for (r : 0 .. RELAYS - 1) {
		AGE(KNOWN(r).earliest, NOW);
		AGE(KNOWN(r).may.latest, NOW - STAGGER);
		when(KNOWN(r).may.latest == PAST, KNOWN(r).may.low = 0)
	}
	AGE(OUR_SITE.promised, TOO_SHORT)
}
