package models_test

func waitingChecks() []check {
	geared, attended := configuration{"waiting-switchgear", "waiting", ""}, configuration{"waiting-by-hand", "waiting", "ATTENDED=1"}
	ages, used := configuration{"ages", "ages", ""}, configuration{"used", "used", ""}
	return []check{
		{ages, "", holds},
		{ages, "WITHOUT=LOG_KEEPS_THE_LAST_STOP", "Held"},
		{ages, "WITHOUT=FIRST_GRANT_GOES_BY_AGE", "Held"},
		{ages, "WITHOUT=ONLY_TRUE_AGES_COUNT", "Unfollowed"},
		{ages, "WITHOUT=NODE_REMEMBERS_STOPS", "Held"},
		{ages, "WITHOUT=AGE_SPARES_A_LATER_ORDER", "Unfollowed"},
		{ages, "WITHOUT=NEW_NODE_HAS_HEARD_NONE", "Held"},
		{ages, "REACH=GOES_ON_AFTER_A_BLACKOUT", reached},

		{used, "", holds},
		{used, "WITHOUT=USED_KEY_IS_NO_ORDER", "Unordered"},
		{used, "WITHOUT=CONTROLLER_OUTDATES", "Unordered"},
		{used, "WITHOUT=LOG_SHOWS_A_LATER_REQUEST", "Unordered"},
		{used, "WITHOUT=OLD_REPEAT_CROSSES_NOTHING", "Unordered"},

		{geared, "", holds},
		{attended, "", holds},

		{geared, "WITHOUT=FIRE_STOPS_A_REQUEST", "Recloses"},
		{geared, "WITHOUT=ENDED_FIRE_IS_TOLD", "Recloses"},
		{geared, "WITHOUT=FIRE_STOPS_ONLY_AT_HOME", "Dark"},
		{geared, "WITHOUT=HOLD_STOPS_A_WITHDRAWAL", "Held"},
		{geared, "WITHOUT=HOLD_AWAITS_A_WITHDRAWAL", "Held"},
		{attended, "WITHOUT=LOG_KEEPS_IT_CLOSED", "Uncovered"},
		{attended, "WITHOUT=PRESUMED_IS_NO_READING", "Uncovered"},

		{geared, "REACH=STOPPED_FOR_FIRE", reached},
		{geared, "REACH=HOME_UNDER_A_HOLD", reached},
	}
}
