package models_test

func restoreChecks() []check {
	sealed, witnessed := configuration{"sealed", "restore", "SEALED=1"}, configuration{"witnessed", "restore", "SEALED=0"}
	late := configuration{"late", "restore", "SEALED=0 LATE=1"}
	absent, absentSealed := configuration{"absent", "restore", "SEALED=0 LATE=1 ABSENT=1"}, configuration{"absent-sealed", "restore", "SEALED=1 ABSENT=1"}
	lineage, kept := configuration{"lineage", "lineage", ""}, configuration{"kept", "kept", ""}
	unconfirmed := configuration{"unconfirmed", "unconfirmed", ""}
	return []check{
		{unconfirmed, "", holds},
		{lineage, "", holds},
		{kept, "", holds},
		{absent, "", holds},
		{absentSealed, "", holds},
		{late, "", holds},
		{sealed, "", holds},
		{witnessed, "", holds},

		{sealed, "WITHOUT=DISTRUST_COPIES", entryLost},
		{witnessed, "WITHOUT=ASK_WITNESSES", entryLost},
		{witnessed, "WITHOUT=ONLY_A_MAJORITY_RUNS", entryLost},
		{late, "WITHOUT=TERM_STORED_WHEN_USED", entryLost},
		{late, "WITHOUT=TERM_STORED_SOON", entryLost},
		{late, "WITHOUT=NEW_LOG_STORED_AT_ONCE", entryLost},
		{absent, "WITHOUT=PARTNER_ASKS_WITNESSES", entryLost},
		{lineage, "WITHOUT=END_IN_LOG", entryLost},
		{lineage, "WITHOUT=EVERY_REIGN_IN_LOG", entryLost},
		{lineage, "WITHOUT=REIGN_NAMES_BOOT", entryLost},
		{lineage, "WITHOUT=WITNESS_TELLS_BEFORE", entryLost},
		{kept, "WITHOUT=ANSWER_AWAITS_WITNESS", entryLost},
		{kept, "WITHOUT=WITNESS_AWAITS_ITS_WRITE", entryLost},
		{kept, "WITHOUT=API_IS_THE_LAST_WITNESS", entryLost},
		{unconfirmed, "WITHOUT=UNCONFIRMED_LOG_IS_HELD", undone},
		{unconfirmed, "WITHOUT=EVERY_RELAY_CONFIRMS", undone},
		{unconfirmed, "WITHOUT=EVERY_API_CONFIRMS", undone},
		{unconfirmed, "WITHOUT=HOLD_OUTLASTS_ITS_LEADER", undone},
		{unconfirmed, "WITHOUT=OUTDATED_LOG_STAYS_HELD", undone},

		{unconfirmed, "REACH=RECLOSES_BESIDE_A_DEAD_SERVER", reached},
		{kept, "REACH=KEPT_DURING_A_LATER_WRITE", reached},
		{lineage, "REACH=BORNE_OUT", reached},
		{witnessed, "REACH=GOES_ON_AFTER_BEGIN", reached},
		{sealed, "REACH=RECOVERS_FROM_ONE_COPY", reached},
		{late, "REACH=UNUSED_TERM_FORGOTTEN", reached},
		{absent, "REACH=RECOVERS_FROM_ITS_PARTNER", reached},
	}
}
