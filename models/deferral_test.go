package models_test

func deferralChecks() []check {
	near, far := configuration{"near", "deferral", "CATCH_UP=2 DEATHS=2"}, configuration{"far", "deferral", "CATCH_UP=8 DEATHS=1"}
	return []check{
		{near, "", holds},
		{far, "", holds},

		{far, "WITHOUT=DEFERRAL_FITS_LEASE", early},
		{near, "WITHOUT=DEFERRAL_FROM_LAST_WORD", early},
		{near, "WITHOUT=DEFERRAL_AFTER_SETTLED", stuck},

		{near, "REACH=DEFERS_TWICE", reached},
	}
}
