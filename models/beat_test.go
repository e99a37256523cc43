package models_test

func beatChecks() []check {
	beat := configuration{"beat", "beat", "PLEDGES=3"}
	checks := []check{{beat, "", holds}, {beat, "REACH=VOUCHED_BY_A_BEAT", reached}, {beat, "REACH=VOUCHED_AFTER_A_GAP", reached}}
	for _, rule := range []string{
		"ASK_EACH_PLEDGE", "ONLY_WHILE_RUNNING", "ECHO_THE_QUESTION", "ENDS_FIRST", "GAP_ENDS_ALL", "OVERTAKEN_TOKEN", "KEEP_UNTIL_READ", "KEY_OF_THE_PLEDGE", "NUMBERS_GO_ON",
		"STIR_AT_EACH_INPUT", "STIR_AT_A_PAUSE", "LAPSE_ON_TIME",
	} {
		checks = append(checks, check{beat, "WITHOUT=" + rule, "FalselyVouched"})
	}
	return checks
}
