package models_test

func stampChecks() []check {
	stamps := configuration{"stamps", "stamp", ""}
	return []check{
		{stamps, "", holds},

		{stamps, "WITHOUT=CHECK_THE_STAMP", unproven},
		{stamps, "WITHOUT=STAMPS_DIFFER", misplaced},
		{stamps, "WITHOUT=WRONG_ENDS_LEASES", unproven},
		{stamps, "WITHOUT=WRONG_IN_LOG", unproven},
		{stamps, "WITHOUT=STEP_NEEDS_STAMP", misplaced},
		{stamps, "WITHOUT=ABANDON_NEEDS_STAMP", misplaced},
		{stamps, "WITHOUT=FENCED_STOPS_PERMITS", unproven},
		{stamps, "WITHOUT=PERMIT_NEEDS_A_GATEWAY", unproven},

		{stamps, "REACH=LEASED_ON_THE_NEW_PLAN", reached},
		{stamps, "REACH=OLD_GATEWAY_DOUBTS", reached},
	}
}
