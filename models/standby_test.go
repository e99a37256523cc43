package models_test

func standbyChecks() []check {
	late, two := configuration{"standby", "standby", "STINTS=3 RESTARTS=1"}, configuration{"standby-succession", "standby", "TERMS=2 STINTS=3 LOSSES=1 LATE=0"}
	people, prompt := configuration{"standby-people", "standby", "VISITS=2 STINTS=3 LATE=0"}, configuration{"standby-prompt", "standby", "PROMPT=1"}
	pairing := configuration{"pairing", "pairing", ""}
	replacing := configuration{"standby-replacing", "standby", "PROMPT=1 REPLACES=1"}
	const needless = "Needless"
	return []check{
		{late, "", holds},
		{two, "", holds},
		{people, "", holds},
		{prompt, "", holds},
		{replacing, "", holds},
		{pairing, "", holds},

		{late, "WITHOUT=RIGHT_ENDS", unforeseen},
		{late, "WITHOUT=RIGHT_FROM_STAMP", unforeseen},
		{two, "WITHOUT=RIGHT_NEEDS_USABLE_STAMP", "Fell"},
		{late, "WITHOUT=PROBE_NEEDS_RIGHT", unforeseen},
		{late, "WITHOUT=WAIT_OUT_RIGHT", unforeseen},
		{two, "WITHOUT=WAIT_FROM_ELECTION", unforeseen},
		{late, "WITHOUT=NO_RIGHT_MEANWHILE", unforeseen},
		{two, "WITHOUT=STINT_IN_LOG", unforeseen},
		{two, "WITHOUT=NEW_LOG_HAS_NO_STINT", unforeseen},
		{late, "WITHOUT=STINT_STARTS_AFRESH", invented},
		{late, "WITHOUT=STINT_WAITS_W", unforeseen},
		{late, "WITHOUT=NO_PLACE_ON_DISK", invented},
		{late, "WITHOUT=REPORT_OF_THIS_STINT", invented},
		{late, "WITHOUT=ALWAYS_SELECT", unforeseen},
		{late, "WITHOUT=MOVE_OUTLASTS_STINT", unforeseen},
		{people, "WITHOUT=CHOICE_OUTLASTS_STINT", undone},
		{people, "WITHOUT=RELEASE_ENDS_WITH_STINT", undone},
		{prompt, "WITHOUT=SILENCE_ENDS_STINT", stuck},
		{prompt, "WITHOUT=NO_REACH_ENDS_STINT", stuck},
		{prompt, "WITHOUT=AGE_ENDS_NO_STINT", needless},
		{prompt, "WITHOUT=HANG_UP_UNHEARD", stuck},
		{prompt, "WITHOUT=HANG_UP_DISMISSED", stuck},
		{prompt, "WITHOUT=BEAT_IS_THE_SERVERS", stuck},
		{prompt, "WITHOUT=BEAT_KEEPS_THE_LINE", needless},
		{replacing, "WITHOUT=NO_REDIAL_UNHEARD", "Ousted"},
		{pairing, "WITHOUT=FIRST_NODE_IS_RELIEVED_FIRST", unforeseen},
		{pairing, "WITHOUT=VACANCY_GRANTS_NOTHING", unforeseen},
		{pairing, "WITHOUT=DRIVER_FIRST", unforeseen},
		{pairing, "WITHOUT=ANY_STINT_NEEDS_A_RIGHT", unforeseen},
		{pairing, "WITHOUT=OUTLIVE_THE_TWIN", invented},
		{pairing, "WITHOUT=NO_PLACE_IN_A_STINT", invented},
		{pairing, "WITHOUT=ALONE_ONLY_AFTER_ITS_STINT", invented},

		{late, "REACH=OLD_NODE_MOVES_LAST", reached},
		{late, "REACH=FAILS_BACK", reached},
		{two, "REACH=NEW_LEADER_NEED_NOT_WAIT", reached},
		{two, "REACH=MOVES_AFTER_LOST_LOG", reached},
		{people, "REACH=UNLOGGED_CHOICE_IS_LOST", reached},
		{people, "REACH=RELEASED_AFTER_TAKEOVER", reached},
		{prompt, "REACH=TAKES_OVER_FROM_A_PLEDGE", reached},
		{pairing, "REACH=ADDED_STANDBY_MOVES", reached},
		{pairing, "REACH=ALONE_AGAIN", reached},
		{pairing, "REACH=SERVES_BEFORE_ITS_AGENTS_KNOW", reached},
		{pairing, "REACH=UNHEARD_RESTART_INVENTS", reached},
	}
}
