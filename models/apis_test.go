package models_test

// twice is the verdict on an order that has taken effect again.
const twice = "Twice"

func apisChecks() []check {
	zone := configuration{"zone", "apis", ""}
	site := configuration{"site", "apis", "SITE=1"}
	ties := configuration{"ties", "interlock", ""}
	return []check{
		{zone, "", holds},
		{site, "", holds},
		{ties, "", holds},

		{zone, "WITHOUT=ORDER_HAS_SEEN", undone},
		{zone, "WITHOUT=PRECEDENTS_IN_LOG", undone},
		{zone, "WITHOUT=NEEDLESS_IS_PRECEDENT", undone},
		{zone, "WITHOUT=KEY_TAKEN_ONCE", twice},
		{zone, "WITHOUT=RENEW_ON_PROOF", undone},
		{site, "WITHOUT=REQUEST_HAS_DATE", undone},
		{site, "WITHOUT=START_IS_A_RIVAL", undone},
		{site, "WITHOUT=KEY_TAKEN_ONCE", twice},
		{site, "WITHOUT=RENEW_ON_PROOF", undone},
		{ties, "WITHOUT=CHECK_OVERTAKES", uncovered},
		{ties, "WITHOUT=START_IS_A_RIVAL", uncovered},

		{zone, "REACH=FOLLOWS_ONCE_RENEWED", reached},
		{zone, "REACH=TAKEN_AT_THE_NEXT", reached},
		{site, "REACH=FOLLOWS_ONCE_RENEWED", reached},
		{ties, "REACH=GIVEN_AT_A_LATER_TRY", reached},
	}
}
