package models_test

func routeChecks() []check {
	routes := configuration{"routes", "route", ""}
	return []check{
		{routes, "", holds},

		{routes, "WITHOUT=KNOCK_MOVES_NOTHING", misplaced},
		{routes, "WITHOUT=FOLLOW_THIS_BOOT", misplaced},
		{routes, "WITHOUT=FOLLOW_THE_NEWEST", misplaced},
		{routes, "WITHOUT=FOLLOW_THE_FRESH", misplaced},
		{routes, "WITHOUT=REPLY_TO_THE_SOURCE", stuck},

		{routes, "REACH=FOLLOWED_AFTER_BOTH_RESTART", reached},
		{routes, "REACH=WON_BACK_FROM_A_STRANGER", reached},
	}
}
