package models_test

func waiverChecks() []check {
	waivers := configuration{"waivers", "waiver", ""}
	return []check{
		{waivers, "", holds},

		{waivers, "WITHOUT=WAIVER_OUTRANKS_ORDERS", "Unfollowed"},
		{waivers, "WITHOUT=WAIVER_KEEPS_ORDERS", "Unfollowed"},
		{waivers, "WITHOUT=NEW_PLAN_ENDS_A_WAIVER", "Unfollowed"},
		{waivers, "WITHOUT=ABANDONING_ENDS_A_WAIVER", "Unfollowed"},
		{waivers, "WITHOUT=WAIVER_SPARES_KEPT_MODES", undone},
		{waivers, "WITHOUT=LOST_LOG_SUSPENDS_A_WAIVER", undone},
		{waivers, "WITHOUT=KEPT_MODE_IS_PROVEN", unproven},
		{waivers, "WITHOUT=LOADING_READS_THE_GROUPS", unproven},

		{waivers, "REACH=RELOADED_AND_BACK", reached},
		{waivers, "REACH=KEPT_THROUGHOUT", reached},
	}
}
