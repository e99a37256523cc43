package models_test

func personChecks() []check {
	visits := configuration{"visits", "person", ""}
	reading, second := configuration{"reading", "reading", ""}, configuration{"second", "second", ""}
	outwaited := configuration{"outwaited", "outwaited", ""}
	return []check{
		{visits, "", holds},

		{visits, "WITHOUT=RELEASE_AFTER_CHOICE", undone},
		{visits, "WITHOUT=CHOICE_ENDS_RELEASE", undone},
		{visits, "WITHOUT=RESTORE_NAMES_CHOICE", undone},
		{visits, "WITHOUT=LOG_CHOICE", undone},
		{visits, "WITHOUT=OWN_IS_A_LEADERS_WORD", undone},
		{visits, "WITHOUT=RELEASE_AFTER_HAND_BACK", undone},
		{visits, "WITHOUT=RELEASE_NAMES_BOOT", undone},

		{visits, "REACH=RESTORES_AFTER_BOTH_RESTART", reached},

		{second, "", holds},
		{second, "WITHOUT=SECOND_WAITS_FOR_W", "Overtaken"},
		{second, "WITHOUT=W_FROM_THE_ACCEPTANCE", "Late"},
		{second, "WITHOUT=READ_DURING_THE_WAIT", "Late"},
		{second, "WITHOUT=READ_AGAIN_IF_EARLY", "Stale"},
		{second, "WITHOUT=ARM_DURING_THE_WAIT", "Late"},
		{second, "WITHOUT=ARMED_WRITE_WAITS", "Overtaken"},
		{second, "REACH=LEAVES_AS_THE_WAIT_ENDS", reached},

		{reading, "", holds},
		{reading, "WITHOUT=READ_AFTER_GRANT", undone},
		{reading, "WITHOUT=READ_AFTER_STORE", undone},
		{reading, "WITHOUT=STORE_AFTER_GRANT", undone},
		{reading, "REACH=READS_WHILE_STORING", reached},

		{outwaited, "", holds},
		{outwaited, "WITHOUT=LATE_LEASE_IS_LOST", invented},
		{outwaited, "WITHOUT=LATER_LEASE_COUNTS", "Overlooked"},
		{outwaited, "WITHOUT=LATE_TAG_COUNTS", "Dropped"},
		{outwaited, "REACH=TAGS_FROM_A_LATE_REPORT", reached},
	}
}
