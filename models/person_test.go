package models_test

func personChecks() []check {
	visits := configuration{"visits", "person", ""}
	reading := configuration{"reading", "reading", ""}
	return []check{
		{visits, "", holds},

		{visits, "WITHOUT=RELEASE_AFTER_CHOICE", undone},
		{visits, "WITHOUT=CHOICE_ENDS_RELEASE", undone},
		{visits, "WITHOUT=RESTORE_NAMES_CHOICE", undone},
		{visits, "WITHOUT=LOG_CHOICE", undone},
		{visits, "WITHOUT=RELEASE_AFTER_HAND_BACK", undone},
		{visits, "WITHOUT=RELEASE_NAMES_BOOT", undone},

		{visits, "REACH=RESTORES_AFTER_BOTH_RESTART", reached},

		{reading, "", holds},
		{reading, "WITHOUT=READ_AFTER_GRANT", undone},
		{reading, "WITHOUT=READ_AFTER_STORE", undone},
		{reading, "WITHOUT=STORE_AFTER_GRANT", undone},
		{reading, "REACH=READS_WHILE_STORING", reached},
	}
}
