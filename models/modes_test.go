package models_test

func modesChecks() []check {
	var (
		bridge           = configuration{"bridge", "modes", "BRIDGE=1 TERMS=2"}
		resumed          = configuration{"resumed", "modes", "TERMS=2 EPOCHS=1"}
		leases           = configuration{"leases", "modes", "LEASES=1"}
		leaseSuccession  = configuration{"leases-succession", "modes", "LEASES=1 TERMS=2 RESTARTS=0"}
		gear             = configuration{"switch", "modes", "SWITCH=1"}
		switchSuccession = configuration{"switch-succession", "modes", "SWITCH=1 RELAYS=1 TERMS=2"}
		lostLog          = configuration{"lost-log", "modes", "SWITCH=1 RELAYS=1 TERMS=2 LOST_LOG=1"}
		bypass           = configuration{"bypass", "modes", "BRIDGE=1 BYPASS=1"}
		bypassSuccession = configuration{"bypass-succession", "modes", "BRIDGE=1 BYPASS=1 TERMS=2 RESTARTS=0"}
		bypassLostLog    = configuration{"bypass-lost-log", "modes", "BRIDGE=1 BYPASS=1 TERMS=2 LOST_LOG=1 RESTARTS=0"}
		bypassSwitch     = configuration{"bypass-switch", "modes", "SWITCH=1 ONE_WAY=1 BYPASS=1 TERMS=2 LOST_LOG=1 RESTARTS=0"}
		lostBypass       = configuration{"bypass-remembered", "modes", "BRIDGE=1 BYPASS=1 MEMORY=1 TERMS=2 LOST_LOG=1 RESTARTS=0"}
		lostPerson       = configuration{"person-lost-log", "modes", "BRIDGE=1 LOCAL=1 TERMS=2 LOST_LOG=1 RESTARTS=0"}
		lostBoth         = configuration{"bypass-person-lost-log", "modes", "BRIDGE=1 BYPASS=1 MEMORY=1 LOCAL=1 TERMS=2 LOST_LOG=1 RESTARTS=0"}
		personSwitch     = configuration{"person-switch", "modes", "SWITCH=1 ONE_WAY=1 LOCAL=1 TERMS=2 LOST_LOG=1 RESTARTS=0"}
		ahead            = configuration{"ahead", "modes", "AHEAD=1 BRIDGE=1 SWITCH=1"}
		aheadSuccession  = configuration{"ahead-succession", "modes", "AHEAD=1 TERMS=2 RESTARTS=0"}
	)
	return []check{
		{lostBypass, "", holds}, {lostPerson, "", holds}, {personSwitch, "", holds}, {lostBoth, "", holds}, {resumed, "", holds},
		{bypass, "", holds}, {bypassSuccession, "", holds}, {bypassLostLog, "", holds}, {bypassSwitch, "", holds},
		{bridge, "", holds}, {leases, "", holds}, {leaseSuccession, "", holds}, {gear, "", holds}, {switchSuccession, "", holds}, {lostLog, "", holds},

		{ahead, "", holds}, {aheadSuccession, "", holds},
		{aheadSuccession, "WITHOUT=STEP_AWAITS_MAJORITY", unproven},
		{aheadSuccession, "WITHOUT=AHEAD_NEEDS_THREE", unproven},
		{aheadSuccession, "WITHOUT=REPEAT_NEEDS_STEP", unproven},
		{aheadSuccession, "REACH=REVERSES_AHEAD", reached},
		{ahead, "REACH=STEPS_UNDER_A_REPEAT", reached},

		{bridge, "WITHOUT=MOVES_IN_ORDER", unproven},
		{bridge, "WITHOUT=UNDO_IN_ORDER", unproven},
		{bridge, "WITHOUT=COUNT_MOVE", unproven},
		{bridge, "WITHOUT=ANSWER_TO_MOVE", unproven},
		{leases, "WITHOUT=LEASES_END_FIRST", unproven},
		{leases, "WITHOUT=LAPSE_ALLOWS_DRIFT", unproven},
		{leases, "WITHOUT=NO_LEASE_IN_CHANGE", unproven},
		{leaseSuccession, "WITHOUT=OPEN_IN_LOG", unproven},
		{gear, "WITHOUT=CLOSE_WHEN_ARRIVED", uncovered},
		{bridge, "WITHOUT=OPEN_CHANGE_UNKNOWN", unproven},
		{bridge, "WITHOUT=MOVE_NEEDS_STAMP", unproven},
		{resumed, "WITHOUT=EPOCH_SHOWS_A_STAMP", unproven},
		{gear, "WITHOUT=LOCKED_FIRST", uncovered},
		{gear, "WITHOUT=AWAY_WHEN_CLOSED", uncovered},
		{switchSuccession, "WITHOUT=AWAY_IN_LOG", uncovered},
		{gear, "WITHOUT=REVOKED_FIRST", uncovered},
		{gear, "WITHOUT=ANSWER_TO_REVOCATION", uncovered},
		{gear, "WITHOUT=SWITCH_AT_REST", uncovered},
		{gear, "WITHOUT=HOME_WHEN_UNLOCKED", uncovered},
		{switchSuccession, "WITHOUT=SWITCH_FOLLOWS_TERM", uncovered},
		{switchSuccession, "WITHOUT=SWITCH_NEEDS_STAMP", uncovered},
		{lostLog, "WITHOUT=EMPTY_LOG_IS_UNKNOWN", uncovered},
		{lostLog, "WITHOUT=RESUME_WITH_PERMIT", uncovered},
		{lostLog, "WITHOUT=SWITCH_HEARD_FIRST", uncovered},
		{bypassSuccession, "WITHOUT=OUT_IN_LOG", unproven},
		{bypass, "WITHOUT=SET_BEFORE_RETURN", unproven},
		{bypass, "WITHOUT=ANSWER_TO_SETTING", unproven},
		{bypass, "WITHOUT=RETURN_WHEN_CLOSED", unproven},
		{bypassLostLog, "WITHOUT=UNKNOWN_KEEPS_BYPASS", unproven},
		{bypassSwitch, "WITHOUT=OPEN_KEEPS_BYPASS", uncovered},
		{lostBypass, "WITHOUT=OUT_RULES_OUT", unproven},
		{lostBypass, "WITHOUT=BEGIN_WITH_BYPASS", unproven},
		{lostBypass, "WITHOUT=GRANTS_NAME_OUT", unproven},
		{lostBypass, "WITHOUT=UNKNOWN_KEEPS_MEMORY", unproven},
		{lostBypass, "WITHOUT=WAIT_IN_DOUBT", unproven},
		{lostBypass, "WITHOUT=MEMORY_ONLY_DOUBTS", unproven},
		{lostPerson, "WITHOUT=PUT_BACK_AS_OTHERS_ALLOW", unproven},

		{lostBypass, "REACH=DOUBTED_IN_SERVICE", reached},
		{lostPerson, "REACH=PUT_BACK_BY_NEW_LOG", reached},
		{bypass, "REACH=ENTERED_WITHOUT", reached},
		{bypassSuccession, "REACH=RETURNED_IN_MODE", reached},
		{leases, "REACH=ENTERED_AFTER_LEASE", reached},
		{resumed, "REACH=SHIFTS_WITHOUT_STAMP", reached},
		{bridge, "REACH=SUCCESSOR_REVERSES", reached},
		{bridge, "REACH=DEPOSED_LEADER_SHIFTS", reached},
		{switchSuccession, "REACH=CLOSED_AWAY", reached},
		{lostLog, "REACH=FOUND_IN_MODE", reached},
	}
}
