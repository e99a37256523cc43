package models_test

func orderChecks() []check {
	watched := configuration{"watched", "order", "BLIND=0"}
	return []check{
		{watched, "", holds},

		{watched, "WITHOUT=FOUND_IS_NO_ORDER", unordered},
		{watched, "WITHOUT=LOG_USE_FIRST", unordered},
		{watched, "WITHOUT=HALT_WHEN_OPENED", unordered},
		{watched, "WITHOUT=READ_BEFORE_MOVE", unordered},
		{watched, "WITHOUT=REMEMBER_HALT", unordered},

		// No rule can answer for what the node never reads.
		{configuration{"blind", "order", "BLIND=1"}, "", unordered},

		{watched, "REACH=CLOSES_AFTER_RESTART", reached},
	}
}
