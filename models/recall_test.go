package models_test

func recallChecks() []check {
	memories := configuration{"memories", "recall", ""}
	return []check{
		{memories, "", holds},

		{memories, "WITHOUT=ACCOUNT_IN_A_CHANGE", invented},
		{memories, "WITHOUT=ACCOUNT_FROM_LAST_STEP", invented},
		{memories, "WITHOUT=STEPS_IN_LOG", invented},
		{memories, "WITHOUT=ORIGIN_IN_LOG", invented},
		{memories, "WITHOUT=COPY_HAS_NO_PLACE", invented},
		{memories, "WITHOUT=NEWER_MEMORY_DECIDES", undone},
		{memories, "WITHOUT=AGREEING_MEMORY_DECIDES", undone},

		{memories, "REACH=OLD_MEMORY_MEETS_NEW_LEADER", reached},
	}
}
