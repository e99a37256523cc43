package models_test

func deviceChecks() []check {
	var (
		one         = configuration{"one", "device", "RESTARTS=1 POWER=1"}
		twoLeased   = configuration{"two-leased", "device", "GROUPS=3"}
		succession  = configuration{"succession", "device", "TERMS=2 RESTARTS=1 POWER=1"}
		drift       = configuration{"drift", "device", "DRIFT=1 RESTARTS=1 POWER=1"}
		longPickup  = configuration{"long-pickup", "device", "STAGGER=3"}
		longTimeout = configuration{"long-timeout", "device", "T=6"}
		person      = configuration{"person", "device", "PERSON=1 RESTARTS=1"}
		unfenced    = configuration{"unfenced", "held", ""}
		closing     = configuration{"held-closing", "closing", ""}
		pass        = configuration{"pass", "pass", ""}
	)
	return []check{
		{one, "", holds}, {twoLeased, "", holds}, {succession, "", holds}, {drift, "", holds}, {longPickup, "", holds}, {longTimeout, "", holds}, {person, "", holds},

		{one, "WITHOUT=WRITE_FITS_LEASE", overstayed},
		{one, "WITHOUT=QUIET_AFTER_START", unforeseen},
		{one, "WITHOUT=QUIET_AFTER_WRITE", early},
		{one, "WITHOUT=PULSE_IN_TIME", early},
		{longPickup, "WITHOUT=PULSE_OUTSIDE_PICKUP", early},
		{longTimeout, "WITHOUT=PULSE_ACCEPTED", early},
		{one, "WITHOUT=EARLIEST_FROM_WRITE", early},
		{one, "WITHOUT=START_ASSURES_NOTHING", early},
		{one, "WITHOUT=START_ASSUMES_PULSE", unforeseen},
		{twoLeased, "WITHOUT=DEADLINE_WITH_SELECTION", overstayed},
		{one, "WITHOUT=DEFAULT_WAITS_FOR_WRITE", early},
		{one, "WITHOUT=BOOT_OUTLASTS_TIMEOUT", early},
		{one, "WITHOUT=POWERS_UP_ON_DEFAULT", overstayed},
		{one, "WITHOUT=NEEDS_PASS", overstayed},
		{one, "WITHOUT=NEEDS_FENCE", overstayed},
		{person, "WITHOUT=PERSON_WINS", undone},
		{succession, "WITHOUT=ANSWER_IN_TERM", overstayed},
		{drift, "WITHOUT=DRIFT_ALLOWANCE", overstayed},

		{one, "REACH=KEPT_BY_PULSES", reached},
		{one, "REACH=LATE_WRITE_LANDS", reached},
		{one, "REACH=NEW_NODE_ADOPTS", reached},
		{succession, "REACH=SUCCESSOR_RELIES", reached},
		{one, "REACH=BOOTS_WHILE_RELIED_ON", reached},

		{unfenced, "", holds},
		{unfenced, "WITHOUT=WAIT_FOR_HELD", unforeseen},
		{unfenced, "WITHOUT=START_WAITS_FOR_MOVE", unforeseen},
		{unfenced, "WITHOUT=EVERY_COPY_COUNTS", unforeseen},
		{unfenced, "WITHOUT=NO_MOVE_UNDER_A_COPY", unforeseen},
		{unfenced, "WITHOUT=START_ASKS_ZONE", unforeseen},
		{unfenced, "WITHOUT=BLANK_START_WAITS", unforeseen},
		{unfenced, "WITHOUT=UNSTORED_STAYS_OPEN", unforeseen},
		{unfenced, "WITHOUT=LEADER_KEEPS_HOLDING", unforeseen},
		{unfenced, "WITHOUT=ONLY_A_WITNESS_SPARES", unforeseen},
		{unfenced, "REACH=REBOOT_IS_FREE", reached},
		{unfenced, "REACH=START_IS_FREE", reached},
		{unfenced, "REACH=LANDS_LATE", reached},
		{unfenced, "REACH=LANDS_IN_NEXT_LIFE", reached},

		{closing, "", holds},
		{closing, "WITHOUT=HELD_CLOSING_IS_SILENT", unforeseen},
		{closing, "WITHOUT=START_ASSUMES_CLOSING", unforeseen},
		{closing, "REACH=CLOSES_AFTER_REVOKING", reached},

		{pass, "", holds},
		{pass, "WITHOUT=TRUST_IS_STORED", overstayed},
		{pass, "WITHOUT=DOUBT_STRIKES_OUT", overstayed},
		{pass, "WITHOUT=LOG_FORGETS_PASS", overstayed},
		{pass, "WITHOUT=COPY_HAS_NO_PASS", overstayed},
		{pass, "WITHOUT=USED_PASS_IS_TRIED", overstayed},
		{pass, "WITHOUT=TRIAL_TRIES_THE_FENCE", overstayed},
		{pass, "WITHOUT=USE_IS_STORED_FIRST", overstayed},
		{pass, "WITHOUT=TRIAL_OUTLASTS_A_RESTART", overstayed},
		{pass, "REACH=LEASED_AFTER_A_DOUBT", reached},
		{pass, "REACH=BACKUP_HIDES_A_DOUBT", reached},
	}
}
