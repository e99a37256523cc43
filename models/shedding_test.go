package models_test

func sheddingChecks() []check {
	shedding := configuration{"shedding", "shedding", ""}
	return []check{
		{shedding, "", holds},
		{shedding, "WITHOUT=HEIR_HAS_ROOM", "Needless"},
		{shedding, "WITHOUT=HEIR_REACHES_AS_MUCH", "Swings"},
		{shedding, "WITHOUT=HOME_ONLY_TO_A_LIGHT_LOOP", "Swings"},
		{shedding, "WITHOUT=HOME_WAITS_WHILE_SPARED", "Swings"},
		{shedding, "WITHOUT=ONLY_THE_FULL_BURDEN_THE_SPARED", "Swings"},
		{shedding, "WITHOUT=SHEDDING_BACKS_OFF", "Swings"},
		{shedding, "REACH=SHED_ON_TO_THE_THIRD", reached},
		{shedding, "REACH=HOME_IS_TRIED_AGAIN", reached},
	}
}
