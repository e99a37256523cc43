package models_test

func asideChecks() []check {
	one, two := configuration{"aside", "aside", ""}, configuration{"aside-succession", "aside", "TERMS=2"}
	out, outTwo := configuration{"aside-bypass", "aside", "BYPASSED=1"}, configuration{"aside-bypass-succession", "aside", "BYPASSED=1 TERMS=2"}
	countdown, pinned := configuration{"countdown", "countdown", ""}, configuration{"pinned", "pinned", ""}
	return []check{
		{countdown, "", holds},
		{pinned, "", holds},
		{one, "", holds},
		{two, "", holds},
		{out, "", holds},
		{outTwo, "", holds},

		{one, "WITHOUT=ASIDE_WHEN_HELD", "Recloses"},
		{one, "WITHOUT=ASIDE_WAITS_FOR_NOBODY", "Recloses"},
		{one, "WITHOUT=PASSING_WAITS", unproven},
		{one, "WITHOUT=COUNT_THE_PASSING", unproven},
		{one, "WITHOUT=BACK_FROM_ASIDE", stuck},
		{one, "WITHOUT=NO_CROSSING_IN_SILENCE", "Recloses"},
		{one, "WITHOUT=ASIDE_BESIDE_A_PERSON", "Recloses"},
		{one, "WITHOUT=ONLY_ASIDE_BESIDE_A_PERSON", unproven},
		{one, "WITHOUT=ASIDE_BESIDE_A_LEASE", "Recloses"},
		{one, "WITHOUT=ONLY_ASIDE_BESIDE_A_LEASE", unproven},
		{one, "WITHOUT=BACK_BESIDE_A_LEASE", stuck},
		{out, "WITHOUT=ASIDE_BESIDE_A_BYPASS", "Recloses"},
		{out, "WITHOUT=ONLY_ASIDE_BESIDE_A_BYPASS", unproven},
		{out, "WITHOUT=RETURN_BESIDE_SIDE_STEPS", stuck},
		{countdown, "WITHOUT=COUNTDOWN_ENDS_LEASES", unproven},
		{countdown, "WITHOUT=PROPOSAL_ENDS_LEASES", unproven},
		{pinned, "WITHOUT=PIN_THE_PRIMARY", "Recloses"},
		{pinned, "WITHOUT=PIN_A_SLOW_LEASE", "Recloses"},
		{pinned, "WITHOUT=RENEW_THE_PINNED", unproven},
		{pinned, "WITHOUT=PIN_IN_LOG", unproven},
		{pinned, "WITHOUT=PIN_LAPSES", "Halted"},

		{pinned, "REACH=ENTERS_AFTER_A_PIN", reached},
		{countdown, "REACH=ENTERS_ON_THE_COUNT", reached},
		{one, "REACH=PASSES_BY", reached},
		{outTwo, "REACH=RETURNS_IN_THE_CHANGE", reached},
		{two, "REACH=SUCCESSOR_GOES_ON", reached},
	}
}
