package models_test

func crossingChecks() []check {
	one, two := configuration{"crossing", "crossing", ""}, configuration{"crossing-succession", "crossing", "TERMS=2"}
	return []check{
		{one, "", holds},
		{two, "", holds},

		{one, "WITHOUT=ONWARD_WITHOUT_LEAVING", "Recloses"},
		{one, "WITHOUT=HALT_AT_THE_SHORTER", "Recloses"},
		{one, "WITHOUT=OVER_WITH_NONE_BEYOND", unproven},
		{one, "WITHOUT=BACK_WITH_NONE_SHORT", "Recloses"},

		{one, "REACH=CROSSES_BACK", reached},
		{two, "REACH=SUCCESSOR_CROSSES", reached},
	}
}
