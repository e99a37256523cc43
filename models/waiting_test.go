package models_test

func waitingChecks() []check {
	geared, attended := configuration{"waiting-switchgear", "waiting", ""}, configuration{"waiting-by-hand", "waiting", "ATTENDED=1"}
	return []check{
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
