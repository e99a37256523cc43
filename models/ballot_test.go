package models_test

func ballotChecks() []check {
	ballot := configuration{"ballot", "ballot", ""}
	return []check{
		{ballot, "", holds},
		{ballot, "WITHOUT=AGE_FROM_SENDING", "ForgottenVote"},
		{ballot, "WITHOUT=RECENT_TOGETHER", "ForgottenVote"},
		{ballot, "WITHOUT=ASK_AGAIN", stuck},
		{ballot, "REACH=WINS_A_LONG_CAMPAIGN", reached},
	}
}
