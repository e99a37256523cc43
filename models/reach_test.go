package models_test

func reachChecks() []check {
	silence, knock, heir := configuration{"silence", "silence", ""}, configuration{"knock", "knock", ""}, configuration{"heir", "heir", ""}
	slow, lull, homing := configuration{"slow", "slow", ""}, configuration{"lull", "lull", ""}, configuration{"homing", "homing", ""}
	ranking := configuration{"ranking", "ranking", ""}
	return []check{
		{silence, "", holds},
		{silence, "WITHOUT=SILENCE_IS_THE_LINKS", "Unnoticed"},
		{silence, "WITHOUT=SLOW_NODE_SAYS_SO", "FalseSilence"},
		{silence, "REACH=WAITS_FOR_THE_DEVICE", reached},

		{slow, "", holds},
		{slow, "WITHOUT=LEADER_WAITS_FOR_A_READING", "Overread"},
		{slow, "WITHOUT=REST_AFTER_A_RUN", "Overread"},
		{slow, "REACH=ANSWERED_AFTER_A_LOSS", reached},

		{knock, "", holds},
		{knock, "WITHOUT=FOLLOWER_PROBES", "FoundLate"},
		{knock, "WITHOUT=KNOCK_ON_AFTER_A_PROBE", "FoundLate"},
		{knock, "REACH=FOUND_AFTER_AN_OUTAGE", reached},

		{heir, "", holds},
		{heir, "WITHOUT=HEIR_HEARS_THEM_AGAIN", "Needless"},
		{heir, "WITHOUT=LEADER_ASKS_THEM_TOO", "Needless"},
		{heir, "REACH=MAKES_WAY", reached},

		{ranking, "", holds},
		{ranking, "WITHOUT=RELAYS_THEN_APIS_THEN_SITES", "Useless"},
		{ranking, "REACH=GIVES_UP_THE_SITES", reached},

		{homing, "", holds},
		{homing, "WITHOUT=HOME_ONCE_CALM", "Costly"},
		{homing, "WITHOUT=HOME_WHILE_STILL_CALM", "Costly"},
		{homing, "WITHOUT=HOME_ONLY_IF_QUICK", "Costly"},
		{homing, "WITHOUT=THE_FIELD_OUTWEIGHS_THE_TRIP", stuck},
		{homing, "REACH=HOME_AFTER_A_SLOW_SPELL", reached},
		{homing, "REACH=SLOWS_ONCE_NAMED", reached},

		{lull, "", holds},
		{lull, "WITHOUT=LULL_ENDS_WITH_ITS_TICK", "Overslept"},
		{lull, "WITHOUT=NEWS_ENDS_A_LULL", "Waited"},
		{lull, "WITHOUT=WATCHFUL_AFTER_NEWS", "Waited"},
		{lull, "WITHOUT=LULL_ONLY_AT_REST", "Waited"},
		{lull, "WITHOUT=LULL_ENDS_FOR_A_TIMED_ORDER", "Waited"},
		{lull, "WITHOUT=SITES_ARE_ANSWERED_IN_A_LULL", "Waited"},
		{lull, "WITHOUT=SHORT_ONLY_AFTER_ERRANDS", "Stale"},
		{lull, "WITHOUT=SHORT_ONLY_BEFORE_THE_ALARM", "Stale"},
		{lull, "WITHOUT=SHORT_ONLY_IF_NO_MORE_THAN_READS_WAIT", "Waited"},
		{lull, "WITHOUT=HURRY_IN_A_LULL_MAKES_A_WHOLE_STEP", "Overslept"},
		{lull, "REACH=SHORT_IN_A_CHANGE", reached},
		{lull, "REACH=POLL_WAITS", reached},
		{lull, "REACH=LULL_SPANS_TICKS", reached},
	}
}
