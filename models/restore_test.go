package models_test

func restoreChecks() []check {
	sealed, witnessed := configuration{"sealed", "restore", "SEALED=1"}, configuration{"witnessed", "restore", "SEALED=0"}
	return []check{
		{sealed, "", holds},
		{witnessed, "", holds},

		{sealed, "WITHOUT=DISTRUST_COPIES", entryLost},
		{witnessed, "WITHOUT=ASK_WITNESSES", entryLost},
		{witnessed, "WITHOUT=ONLY_A_MAJORITY_RUNS", entryLost},

		{witnessed, "REACH=GOES_ON_AFTER_BEGIN", reached},
		{sealed, "REACH=RECOVERS_FROM_ONE_COPY", reached},
	}
}
