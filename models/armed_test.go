package models_test

func armedChecks() []check {
	pair, chain := configuration{"armed", "armed", ""}, configuration{"armed-chain", "armed", "RELAYS=3 BYPASS=1 GRANTS=4"}
	aside, two := configuration{"armed-aside", "armed", "ASIDE=1 GRANTS=4"}, configuration{"armed-succession", "armed", "TERMS=2"}
	bridge := configuration{"armed-bridge", "armed", "BRIDGE=1"}
	lapses := configuration{"armed-lapses", "armed", "LAPSES=1"}
	frozen, prompt := configuration{"expiry", "expiry", ""}, configuration{"expiry-prompt", "expiry", "PROMPT=1"}
	far := configuration{"expiry-far", "expiry", "PROMPT=1 TRIP=5"}
	return []check{
		{chain, "", holds},
		{aside, "", holds},
		{two, "", holds},
		{bridge, "", holds},
		{lapses, "", holds},
		{frozen, "", holds},
		{prompt, "", holds},
		{far, "", holds},

		{pair, "WITHOUT=STEP_AWAITS_CUE", unproven},
		{pair, "WITHOUT=CUE_NAMES_GROUP", unproven},
		{pair, "WITHOUT=CUE_NAMES_GRANT", unproven},
		{two, "GRANTS=6 WITHOUT=CUE_NAMES_TERM", unproven},
		{pair, "WITHOUT=CUE_IS_ON_ITS_WAY", unproven},
		{pair, "WITHOUT=COUNT_THE_ARMED", unforeseen},
		{pair, "WITHOUT=NEWER_GRANT_VOIDS", unforeseen},
		{pair, "WITHOUT=ARM_ONLY_WHO_ASKS", unproven},
		{pair, "WITHOUT=ARM_NO_LEASE", unproven},
		{aside, "WITHOUT=ASIDE_OVER_ARMED", "Recloses"},
		{aside, "WITHOUT=ASIDE_NAMES_ITS_START", unforeseen},
		{lapses, "WITHOUT=RULE_OUT_ONCE_EXPIRED", unforeseen},
		{lapses, "WITHOUT=RULE_OUT_ONLY_UNCUED", unforeseen},
		{frozen, "WITHOUT=GRANT_EXPIRES", overstayed},
		{frozen, "WITHOUT=EXPIRY_FROM_STAMP", overstayed},
		{frozen, "WITHOUT=EXPIRY_CAPS_THE_WRITE", overstayed},
		{far, "WITHOUT=ARMED_ONCE", stuck},
		{far, "WITHOUT=PLAIN_NEVER_EXPIRES", stuck},
		{prompt, "WITHOUT=WAY_BACK_VOIDS", unasked},
		{prompt, "WITHOUT=PERSON_VOIDS", unasked},
		{prompt, "WITHOUT=NEIGHBOURS_PERSON_VOIDS", unasked},
		{prompt, "WITHOUT=HOLD_VOIDS_FOR_A_SWITCH", unasked},
		{prompt, "WITHOUT=HOLD_SPARES_THE_REST", stuck},

		{chain, "REACH=ENTERS_ON_CUES", reached},
		{pair, "REACH=LEAVES_ON_CUES", reached},
		{pair, "REACH=CUED_AFTER_TURNING", reached},
		{aside, "REACH=ASIDE_COMES_TOO_LATE", reached},
		{bridge, "REACH=LEAVES_A_BRIDGE_ON_CUE", reached},
		{chain, "REACH=CUED_PAST_A_BYPASS", reached},
		{lapses, "REACH=RULED_OUT", reached},
		{prompt, "REACH=MOVES_ON_ITS_CUE", reached},
		{prompt, "REACH=MOVES_PLAINLY_AFTER_A_LAPSE", reached},
	}
}
