package models_test

func tagChecks() []check {
	tags := configuration{"tags", "tags", ""}
	frontEnd, parts := configuration{"visits-front-end", "visits", "PATH=FRONT_END"}, configuration{"visits-parts", "visits", "PATH=PARTS"}
	return []check{
		{tags, "", holds},
		{tags, "WITHOUT=STEP_NEEDS_FRESH_TAGS", "Reclosed"},
		{tags, "WITHOUT=TAGS_OUTWAIT_THE_LAG", "Reclosed"},
		{tags, "WITHOUT=UNREAD_TAG_HOLDS", "Reclosed"},
		{tags, "WITHOUT=DOUBT_SHOWS_A_TAG", "Dropped"},
		{tags, "WITHOUT=REPEAT_ONLY_IF_WANTED", "Repeated"},
		{tags, "WITHOUT=CONFIRMING_OUTWAITS_THE_LAG", "Stale"},
		{tags, "REACH=RESTORES", reached},
		{frontEnd, "", holds},
		{frontEnd, "WITHOUT=EVENTS_SHOW_A_VISIT", "Undone"},
		{frontEnd, "WITHOUT=OLD_VISIT_ENDS_NO_WAIT", "Invented"},
		{frontEnd, "REACH=KEEPS_A_CHOICE", reached},
		{parts, "", holds},
		{parts, "WITHOUT=TORN_READING_IS_MADE_AGAIN", "Undone"},
		{parts, "REACH=KEEPS_A_CHOICE", reached},
	}
}
