package models_test

// Each rule that was tried either loses an entry, or gives up the restart of a survivor.
func reunionChecks() []check {
	unaided, lapse := configuration{"reunion", "reunion", "NEEDS=NOTHING_MORE"}, configuration{"reunion-lapse", "reunion", "NEEDS=LAPSE"}
	apart, beside := configuration{"reunion-field", "reunion", "NEEDS=FIELD"}, configuration{"reunion-field-beside", "reunion", "NEEDS=FIELD FIELD_BESIDE_A=1"}
	return []check{
		{unaided, "", entryLost},

		{lapse, "", holds},
		{lapse, "REACH=GOES_ON_WITHOUT_B", reached},
		{lapse, "REACH=RECOVERS_AT_ONCE", reached},
		{lapse, "REACH=RECOVERS_AFTER_A_REBOOT", holds},

		{apart, "", holds},
		{apart, "REACH=GOES_ON_WITHOUT_B", reached},
		{apart, "REACH=RECOVERS_AFTER_A_REBOOT", reached},
		{beside, "", entryLost},
	}
}
