package models_test

func withholdChecks() []check {
	withhold := configuration{"withhold", "withhold", ""}
	tick := configuration{"tick", "tick", ""}
	return []check{
		{tick, "", holds},
		{tick, "WITHOUT=LONGEST_TICK_LASTS", "Swings"},
		{tick, "WITHOUT=LONGEST_TICK_ENDS", "Stuck"},
		{tick, "REACH=KEPT_BELOW_HEAVY_LOAD", reached},

		{withhold, "", holds},
		{withhold, "WITHOUT=URGENT_GOES_TO_ALL", "Waited"},
		{withhold, "WITHOUT=HEARTBEAT_SENDS_WITHHELD", "Behind"},
		{withhold, "WITHOUT=LATE_CERTIFICATE_SENDS_WITHHELD", "Waited"},
		{withhold, "WITHOUT=WITHHELD_RUN_ENDS", "Behind"},
		{withhold, "WITHOUT=WITHHOLD_ONLY_IF_PROMPT", "Waited"},
		{withhold, "WITHOUT=HANDOVER_SENDS_WITHHELD", "Waited"},
		{withhold, "WITHOUT=SUCCESSOR_GETS_ALL", "Behind"},
		{withhold, "WITHOUT=WITHHELD_COUNTS_AS_STORED", "Homeless"},
		{withhold, "WITHOUT=LATE_ANSWER_ALERTS", "Waited"},
		{withhold, "REACH=SEVERAL_GO_TOGETHER", reached},
		{withhold, "REACH=THIRD_STANDS_IN", reached},
	}
}
