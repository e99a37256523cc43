package models_test

// peopleChecks are those of the small models of releases, beginning and holds.
func peopleChecks() []check {
	var (
		release = configuration{"releases", "release", ""}
		open    = configuration{"open", "overtake", ""}
		begin   = configuration{"beginnings", "begin", ""}
		hold    = configuration{"holds", "hold", ""}
	)
	return []check{
		{release, "", holds}, {open, "", holds}, {begin, "", holds}, {hold, "", holds},

		{release, "WITHOUT=PUT_BACK_IN_ORDER", misplaced},
		{release, "WITHOUT=BACK_BY_OWN_ORDER", misplaced},
		{release, "WITHOUT=STRAIGHT_OFF_ORDER", stuck},
		{release, "WITHOUT=ONE_AT_A_TIME", misplaced},
		{release, "WITHOUT=RELEASE_IN_LOG", misplaced},
		{release, "WITHOUT=LAPSE_IS_A_RELEASE", misplaced},
		{release, "WITHOUT=LAST_READING_COUNTS", misplaced},
		{release, "WITHOUT=LEAVE_RULES_NOTHING_OUT", misplaced},
		{release, "WITHOUT=BASE_IS_ON_THE_WAY", stuck},
		{open, "WITHOUT=WAIT_IN_THE_CHANGE", "Reclosing"},
		{open, "WITHOUT=ONLY_FROM_NORMAL", misplaced},
		{open, "WITHOUT=OVERTAKE_NOBODY", misplaced},
		{open, "WITHOUT=STRAYS_FIRST", misplaced},
		{begin, "WITHOUT=STAY_UNLESS_STATED", unasked},
		{begin, "WITHOUT=STATED_NEEDS_ORDER", unproven},
		{begin, "WITHOUT=STAY_UNDER_SWITCH", uncovered},
		{begin, "WITHOUT=STATEMENT_LAPSES", unasked},
		{begin, "WITHOUT=ASIDE_IS_NOT_NORMAL", stranded},
		{hold, "WITHOUT=HOLD_REVOKES", held},
		{hold, "WITHOUT=HOLD_STOPS_RECLOSING", held},
		{hold, "WITHOUT=HOLD_WAITS", held},
		{hold, "WITHOUT=ISLAND_OPENS_TIE", unfollowed},

		{release, "REACH=BACK_THROUGH_NORMAL", reached},
		{open, "REACH=STRAY_IS_DRAWN", reached},
		{begin, "REACH=STATED_AGAIN", reached},
		{begin, "REACH=BACK_FROM_ASIDE", reached},
		{hold, "REACH=HAD_CLOSED", reached},
		{hold, "REACH=FOLLOWED_AFTER_TIE", reached},
	}
}
