/* protocol/relay. A pickup has no state of its own: a relay may refuse any grant, and may put
 * off its fallback for up to the stagger. */

inline report() {
	l = relay[r].follows - 1;
	m.group = relay[r].group; m.deadline = SINCE(relay[r].deadline, NOW); m.span = MAX(relay[r].deadline, NOW) - NOW;
	set(m.later, relay[r].later.low, relay[r].later.high, relay[r].later.latest);
	m.hasEpoch = relay[r].hasEpoch;
	send(REPORT, r)
}

inline obey() {
	limit = (RULE(HOLD_FROM_STAMP) -> m.deadline : NOW + m.span);
	when(RULE(DEADLINE_ONLY_LATER), limit = MAX(limit, relay[r].deadline));
	if
	:: m.group != INACTIVE && (limit > NOW || m.group == DEFAULT) ->
		reach(DEPOSED_LEADER_MOVES, DEPOSED(l) && m.group < relay[r].group && relay[RELAYS - 1].follows == 2);
		reach(SUCCESSOR_MOVES, l == 1 && r == 0 && m.group < relay[r].group);
		printf("relay %d takes group %d from leader %d, for %d\n", r, m.group, l, MAX(limit, NOW) - NOW);
		relay[r].group = m.group; relay[r].hasEpoch = STAMPLESS;
		relay[r].deadline = SINCE(limit, NOW)
	:: else
	fi
}

inline takeGrant() {
	if
	:: (relay[r].follows <= l + 1 || !RULE(RELAY_FOLLOWS_TERM)) && !m.outdated ->
		relay[r].follows = l + 1;
		set(relay[r].later, m.later.low, m.later.high, m.later.latest);
		if
		/* Only the seal keeps an overtaken grant from a boot that has forgotten its number. */
		:: !RULE(SEALED_TO_BOOT) -> for (i : 0 .. at - 1) { when(IS(GRANT, r) && OURS, net[i].outdated = true) }
		:: else -> when(RULE(GRANT_NUMBERS), drop(at, IS(GRANT, r) && OURS))
		fi;
		obey()
	:: else
	fi
}

inline fallBack() {
	when(relay[r].group != DEFAULT, printf("relay %d goes to its default\n", r));
	relay[r].group = DEFAULT; relay[r].deadline = PAST
}

inline restartRelay() {
	printf("relay %d restarts\n", r);
	if
	:: HAS_BACKUP(r) && RULE(PRIMARY_SITS_OUT) && !MARKED(relay[r].deadline) ->
		relay[r].group = INACTIVE; relay[r].deadline = NOW + HOLD(r)
	:: else -> fallBack()
	fi;
	relay[r].follows = 0; relay[r].hasEpoch = false;
	set(relay[r].later, 0, 0, PAST);
	for (l : 0 .. LEADERS - 1) { KNOWN(r).met = false }
	if
	:: !RULE(SEALED_TO_BOOT) -> for (i : 0 .. count - 1) { when(IS(GRANT, r), net[i].outdated = false) }
	:: else -> drop(count, IS(GRANT, r))
	fi
}

inline tickRelay() {
	AGE(relay[r].deadline, NOW - STAGGER);
	AGE(relay[r].later.latest, NOW - STAGGER);
	when(relay[r].deadline == PAST || relay[r].deadline <= NOW && relay[r].group % DEFAULT == 0, fallBack())
}
