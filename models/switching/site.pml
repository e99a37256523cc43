/* protocol/site, with levels 0 and 1. A source gives all that it may. */

#define CAPS (RULE(EVERY_ZONE) -> promise[0].cap && promise[ZONES - 1].cap : promise[0].cap || promise[ZONES - 1].cap)
#define TRUE_LEVEL (SITE == TRANSFER -> transferred : wish && CAPS)

inline settle() {
	for (i : 0 .. ZONES - 1) {
		reach(PROMISE_RUNS_OUT, wish && !promise[i].cap && promise[i].deadline == PAST && knownSite[0].answered);
		when(!wish || promise[i].deadline == PAST, promise[i].cap = wish)
	}
}

inline lowerWish() {
	printf("the wish falls\n");
	wish = 0;
	for (l : 0 .. LEADERS - 1) { knownSite[l].outdated = knownSite[l].answered }
	for (i : 0 .. count - 1) { when(IS(PERMIT, 0) || IS(WISH, 0), net[i].outdated = true) }
}

inline reportWish() {
	m.wish = wish; m.cap = promise[ZONE(l)].cap;
	m.deadline = SINCE(promise[ZONE(l)].deadline, TOO_SHORT);
	send(WISH, 0)
}

inline takePermit() {
	if
	:: promise[ZONE(l)].follows <= l + 1 || !RULE(SITE_FOLLOWS_TERM) ->
		promise[ZONE(l)].follows = l + 1;
		if
		:: m.cap && (!m.outdated || !RULE(WISH_NUMBERS)) ->
			reach(PERMITTED_RISE, wish && !promise[0].cap && relay[0].group < DEFAULT);
			printf("the site takes a permit from leader %d\n", l);
			promise[ZONE(l)].cap = 1
		:: else
		fi
	:: else
	fi
}

/* A source starts off. A tie stays where it is. */
inline restartSite() {
	printf("the site restarts\n");
	lowerWish();
	wish = transferred;
	for (i : 0 .. ZONES - 1) {
		promise[i].cap = transferred && RULE(TRANSFER_KEEPS_CAP);
		promise[i].deadline = (RULE(SITE_SITS_OUT) && !MARKED(promise[i].deadline) -> NOW + PROMISE : PAST);
		promise[i].follows = 0
	}
	for (l : 0 .. LEADERS - 1) { knownSite[l].met = false }
	drop(count, IS(PERMIT, 0))
}
