package models_test

func quietChecks() []check {
	quiet := configuration{"quiet", "quiet", ""}
	return []check{
		{quiet, "", holds},
		{quiet, "WITHOUT=ROUTINE_ONLY_ONCE_ANSWERED", "Stale"},
		{quiet, "WITHOUT=OTHER_GRANTS_READ", "Stale"},
		{quiet, "WITHOUT=NEW_LEADER_WANTS_A_READING", "Stale"},
		{quiet, "WITHOUT=ROUTINE_SPARES_THE_RELAY", "Overread"},
		{quiet, "WITHOUT=NODE_POLLS", "Unnoticed"},
		{quiet, "WITHOUT=EVENT_BRINGS_A_READING", unfollowed},
		{quiet, "WITHOUT=AGE_IS_THE_READINGS", "Misdated"},
		{quiet, "WITHOUT=MISSED_ENDS_THE_STAY", "Misvouched"},
		{quiet, "REACH=BELIEVES_AN_OLD_GROUP", reached},
		{quiet, "REACH=ANSWERED_BY_A_ROUTINE_GRANT", reached},
	}
}
