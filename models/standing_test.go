package models_test

func standingChecks() []check {
	orders := configuration{"standing", "standing", ""}
	editions := configuration{"editions", "editions", ""}
	words := configuration{"words", "words", ""}
	owed := configuration{"owed", "owed", ""}
	repeats := configuration{"repeats", "repeats", ""}
	callback := configuration{"callback", "callback", ""}
	unsaved := configuration{"unsaved", "unsaved", ""}
	crew := configuration{"crew", "crew", ""}
	return []check{
		{crew, "", holds},
		{crew, "WITHOUT=WAY_IS_JUDGED", undone},
		{crew, "WITHOUT=TAKING_BACK_LIFTS_NO_HOLD", undone},
		{crew, "WITHOUT=READING_FOLLOWS_THE_RELEASE", undone},
		{crew, "WITHOUT=HOLD_NAMES_THE_BOOT", undone},
		{crew, "WITHOUT=UNDATED_HOLD_MAY_HAVE_A_VISIT", undone},
		{crew, "WITHOUT=UNREAD_RELAY_MAY_HAVE_A_VISIT", undone},
		{crew, "WITHOUT=HOLD_KEEPS_A_CHOICE", undone},
		{crew, "REACH=LIFTED_WITH_NO_ID", reached},
		{crew, "REACH=FAST_TRIP_AFTER_A_VISIT", reached},

		{unsaved, "", holds},
		{unsaved, "WITHOUT=UNKNOWN_CANCELLING_IS_LOGGED", "Revived"},
		{unsaved, "WITHOUT=CANCELLING_SPARES_THE_LATER", "Unfollowed"},
		{unsaved, "WITHOUT=ZONES_GIVE_THE_DATE", "Revived"},
		{unsaved, "WITHOUT=FIRST_VIEW_MENDS_DATES", "Revived"},
		{unsaved, "WITHOUT=GUESS_FOLLOWS_NO_STEP", "Revived"},

		{callback, "", holds},
		{callback, "WITHOUT=HOLD_KEEPS_THE_MODE", undone},
		{callback, "WITHOUT=HOLD_CALLS_THE_END_BACK", undone},
		{callback, "WITHOUT=OVERRIDE_KNOWS_ITS_HOLDS", undone},
		{callback, "WITHOUT=OVERRIDE_KNOWS_ITS_ORDER", undone},
		{callback, "WITHOUT=RELEASE_FOLLOWS_THE_ORDERS", "Unfollowed"},
		{callback, "WITHOUT=ONLY_BEGIN_PASSES_LOST_LOG", undone},
		{callback, "REACH=OVERRIDDEN", reached},
		{callback, "WITHOUT=ISLAND_KEEPS_ITS_ENDS", undone},
		{callback, "WITHOUT=EARLIER_END_STAYS", "Revived"},

		{repeats, "", holds},
		{repeats, "WITHOUT=REPEAT_IS_DATED", undone},
		{repeats, "WITHOUT=FORGETTING_ENDS_THE_GRACE", undone},
		{repeats, "WITHOUT=LOST_LOG_OUTDATES", undone},

		{orders, "", holds},
		{editions, "", holds},
		{words, "", holds},
		{owed, "", holds},

		{orders, "WITHOUT=STANDING_OPPOSES_PLAIN", "Misled"},
		{orders, "WITHOUT=SAFEST_WINS", undone},
		{orders, "WITHOUT=SWITCH_OUTRANKS_ORDERS", unproven},
		{orders, "WITHOUT=ORDER_WAITS", "Unfollowed"},
		{orders, "WITHOUT=END_NEEDS_AGREEMENT", undone},
		{orders, "WITHOUT=ANY_CLOCK_STARTS", "Unfollowed"},
		{orders, "WITHOUT=START_IS_LOGGED", undone},
		{orders, "WITHOUT=HOLD_PUTS_OFF_THE_END", undone},
		{orders, "WITHOUT=NEXT_ORDER_LETS_IT_END", "Unfollowed"},
		{orders, "WITHOUT=END_IS_NOT_PASSED_ON", undone},
		{orders, "WITHOUT=CANCELLING_IS_KEPT", "Revived"},
		{orders, "WITHOUT=REPEAT_OUTDATES_CANCELLING", undone},
		{orders, "WITHOUT=LOGS_PASS_IT_ON", "Unfollowed"},
		{orders, "WITHOUT=ORDER_IS_CARRIED", undone},
		{orders, "WITHOUT=FOUND_MODE_STAYS", undone},
		{editions, "WITHOUT=CANCELLING_OVERRULES", "Revived"},
		{editions, "WITHOUT=CANCELLING_IS_DATED_AGAIN", "Revived"},
		{editions, "WITHOUT=NO_EDITION_OUTLASTS", "Revived"},
		{editions, "WITHOUT=DATE_FOLLOWS_THE_KNOWN", "Unfollowed"},
		{editions, "WITHOUT=OVERRULED_COPY_ENDS", "Unfollowed"},
		{editions, "WITHOUT=FOLLOWED_ORDER_STAYS", undone},
		{editions, "WITHOUT=FOLLOWED_ORDER_RETURNS", "Unfollowed"},
		{words, "WITHOUT=CANCELLING_ENDS_ONLY_THE_SEEN", undone},
		{words, "WITHOUT=KNOWN_GIVING_IS_NO_WORD", "Revived"},
		{words, "WITHOUT=KNOWN_CANCELLING_IS_NO_WORD", undone},
		{owed, "WITHOUT=OWED_GOES_TOGETHER", undone},
		{owed, "WITHOUT=GAP_PUTS_OFF_THE_END", undone},
		{owed, "WITHOUT=GAP_IS_LOGGED", undone},
		{owed, "WITHOUT=NODES_ARE_WARNED", undone},
		{owed, "WITHOUT=WITNESS_PREDATES_THE_GAP", undone},
		{owed, "WITHOUT=OUTAGE_WAITS_FOR_AN_API", undone},
		{owed, "WITHOUT=FIRST_GAP_COUNTS", undone},
		{owed, "WITHOUT=END_MAKES_A_LAST_CALL", undone},
		{owed, "WITHOUT=ANSWER_OUTWAITS_A_BRIEF_CUT", undone},
		{owed, "WITHOUT=BRIEFING_QUOTES_ITS_GAP", undone},
		{owed, "WITHOUT=LATE_BRIEFING_MAKES_A_LAST_CALL", undone},
		{owed, "WITHOUT=END_MAKES_ROOM_FIRST", undone},
		{owed, "WITHOUT=LOST_LOG_PUTS_OFF_CANCELLINGS", undone},

		{orders, "REACH=FOLLOWED_AFTER_THE_API", reached},
		{orders, "REACH=ENDED_AFTER_A_LOST_LOG", reached},
		{owed, "REACH=ENDED_AFTER_A_GAP", reached},
		{owed, "REACH=CLEARED_WITH_NO_API", reached},
	}
}
