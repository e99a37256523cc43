package models_test

func orderChecks() []check {
	watched := configuration{"watched", "order", "BLIND=0"}
	reported := configuration{"reported", "reported", ""}
	line, opened := configuration{"line", "line", ""}, configuration{"opened", "opened", ""}
	opening := configuration{"opening", "opening", ""}
	return []check{
		{watched, "", holds},

		{watched, "WITHOUT=FOUND_IS_NO_ORDER", unordered},
		{watched, "WITHOUT=FOUND_OFF_IS_NO_ORDER", unordered},
		{watched, "WITHOUT=OPEN_LAPSES", unordered},
		{watched, "WITHOUT=HALT_WHEN_OPENED", unordered},
		{watched, "WITHOUT=READ_BEFORE_MOVE", unordered},
		{watched, "WITHOUT=START_ENDS_ORDER", unordered},
		{watched, "WITHOUT=SEEN_AFTER_HALT", unordered},
		{watched, "WITHOUT=OWN_WRITE_IS_OLDER", unordered},
		{watched, "WITHOUT=WORD_HAS_AGE", unordered},

		// No rule can answer for what the node never reads.
		{configuration{"blind", "order", "BLIND=1"}, "", unordered},

		{watched, "REACH=CLOSES_AFTER_RESTART", reached},

		{reported, "", holds},
		{reported, "WITHOUT=REPORT_IS_LOGGED", unproven},
		{reported, "WITHOUT=OLDER_REMARK_IS_IGNORED", "Invented"},
		{reported, "WITHOUT=REMARK_WAITS_FOR_THE_LOG", "Invented"},
		{reported, "WITHOUT=WITHDRAWAL_IS_LOGGED", "Invented"},
		{reported, "REACH=PROTECTED_AGAIN", reached},

		{opened, "", holds},
		{opened, "WITHOUT=HAND_SWITCH_IS_SHARED", energised},
		{opened, "WITHOUT=ROLL_ASKS_BY_HAND_TOO", energised},
		{opened, "WITHOUT=OPENING_IS_STORED", energised},
		{opened, "REACH=CLOSES_ON_AN_EXCUSE", reached},

		{line, "", holds},

		{line, "WITHOUT=OPEN_BARS", energised},
		{line, "WITHOUT=LOCKOUT_STICKS", energised},
		{line, "WITHOUT=ROLL_CALL", energised},
		{line, "WITHOUT=READ_FOR_ROLL", energised},
		{line, "WITHOUT=UNRECALLED_IS_UNHEARD", energised},
		{line, "WITHOUT=ANSWER_RUNS_OUT", energised},
		{line, "WITHOUT=ANSWER_IS_NO_PERMIT", held},

		{line, "REACH=RESTORES_AFTER_TRIP", reached},
		{line, "REACH=RETURNS_ONCE_WITHDRAWN", reached},
		{line, "REACH=CLOSES_ON_EARLY_ANSWER", reached},

		{opening, "", holds},

		{opening, "WITHOUT=CALL_TO_OPEN", stranded},
		{opening, "WITHOUT=CALL_RELAYS", stranded},
		{opening, "WITHOUT=MAJORITY_SINCE_CALL", stranded},
		{opening, "WITHOUT=UNKNOWN_OBSTRUCTS", stranded},

		{opening, "REACH=OPENS_AFTER_TROUBLE", reached},
	}
}
