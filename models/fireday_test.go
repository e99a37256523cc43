package models_test

func fireDayChecks() []check {
	tie := configuration{"fire-day", "fireday", ""}
	return []check{
		{tie, "", holds},

		{tie, "WITHOUT=TIE_FROM_FAST_TRIP", "Recloses"},
		{tie, "WITHOUT=TIE_AWAITS_ITS_BASE", unproven},
		{tie, "WITHOUT=TIE_KEEPS_ITS_MODE", "Recloses"},
		{tie, "WITHOUT=TIE_RETURNS_TO_BASE", unproven},
		{tie, "WITHOUT=FOUND_TIE_KEEPS_BASE", "Recloses"},
		{tie, "WITHOUT=SUPPLIER_TRIPS_ONCE", "Recloses"},

		{tie, "REACH=CLOSED_ON_A_FIRE_DAY", reached},
		{tie, "REACH=SUPPLIES_A_PLAIN_FEEDER", reached},
	}
}
