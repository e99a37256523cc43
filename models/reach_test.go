package models_test

func reachChecks() []check {
	silence, knock, heir := configuration{"silence", "silence", ""}, configuration{"knock", "knock", ""}, configuration{"heir", "heir", ""}
	slow := configuration{"slow", "slow", ""}
	return []check{
		{silence, "", holds},
		{silence, "WITHOUT=SILENCE_IS_THE_LINKS", "Unnoticed"},
		{silence, "WITHOUT=SLOW_NODE_SAYS_SO", "FalseSilence"},
		{silence, "REACH=WAITS_FOR_THE_DEVICE", reached},

		{slow, "", holds},
		{slow, "WITHOUT=LEADER_WAITS_FOR_A_READING", "Overread"},
		{slow, "WITHOUT=REST_AFTER_A_RUN", "Overread"},
		{slow, "REACH=ANSWERED_AFTER_A_LOSS", reached},

		{knock, "", holds},
		{knock, "WITHOUT=FOLLOWER_PROBES", "FoundLate"},
		{knock, "WITHOUT=KNOCK_ON_AFTER_A_PROBE", "FoundLate"},
		{knock, "REACH=FOUND_AFTER_AN_OUTAGE", reached},

		{heir, "", holds},
		{heir, "WITHOUT=HEIR_HEARS_THEM_AGAIN", "Needless"},
		{heir, "WITHOUT=LEADER_ASKS_THEM_TOO", "Needless"},
		{heir, "REACH=MAKES_WAY", reached},
	}
}
