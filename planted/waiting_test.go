package planted_test

// Changes to what becomes of a switch's order that has waited.
var (
	requestOutlastsFire    = change{"zone", "case s.yieldsToFire(sw):", "case false:"}
	withdrawalOutlastsHold = change{"switchgear", "if s.stops.unheeded && s.course.State.Homing()", "if false"}
	// The zone declines the request, and the node also stops it on the news of the hold.
	holdSparesTheServed = []change{
		{"zone", "\t\treturn node.Held\n", "if sw.serves != s.ID {\nreturn node.Held\n}\n"},
		{"switchgear", "\tif s.course.State.Ordered() && !s.toldSince", "if false && !s.toldSince"},
	}
)

var waitingBugs = []bug{
	planting("request-outlasts-a-fire-order", "Invariants", requestOutlastsFire, change{"switchgear", "if s.stops.firedIn != 0 &&", "if false &&"}),
	planting("withdrawal-outlasts-a-hold", "Invariants", withdrawalOutlastsHold),
	planting("halted-withdrawal-resumes", "Invariants", change{"switchgear", "\ts.stops.unheeded = s.stops.unheeded && !s.Speaks()\n", `s.stops.unheeded = s.stops.unheeded && !s.Speaks()
		if s.course.State == node.Halted && s.course.Reason == node.Held && now > s.reading.rolledAt+1e9 { s.enter(now, node.Course{State: node.Returning}) }
	`}),
}

var waitingRules = []rule{
	without("FIRE_STOPS_A_REQUEST", "zone/AZoneServesARequestUntilItHasStoppedForFire", requestOutlastsFire),
	without("FIRE_STOPS_ONLY_AT_HOME", "switchgear/AFireOrderStopsOnlySwitchgearThatIsReadAtHome", change{"switchgear", "|| s.unmoved())", "|| true)"}),
	without("ENDED_FIRE_IS_TOLD", "switchgear/AFireOrderThatIsOverStopsAnEarlierRequest", change{"switchgear", "!p.Fire) || next.Fired > p.newestFire", "!p.Fire)"}),
	without("LOG_KEEPS_THE_LAST_STOP", "../systemtest/switches/WhatItsZoneHasForgottenStopsARequest", change{"zone", "entry.Stops = d.stops", "entry.Stops.Hold = d.stops.Hold"}),
	without("FIRST_GRANT_GOES_BY_AGE", "../systemtest/switches/WhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest", change{"switchgear", "|| (fireCounts &&", "|| (false && fireCounts &&"}),
	without("ONLY_TRUE_AGES_COUNT", "../systemtest/switches/WhatEndedBeforeABlackoutStopsNoRequestAfterIt", change{"switchgear", ":= next.HoldDated, next.FireDated", ":= true, true"}),
	without("NODE_REMEMBERS_STOPS", "../systemtest/switches/WhatItsZoneHasForgottenStopsARequest", change{"switchgear", "max(next.Hold, next.Fired)+1", "1<<62"}),
	without("NEW_NODE_HAS_HEARD_NONE", "../systemtest/orders/AHoldStopsARequestThoughItsNodeIsNewAndItsAgentsRestart", change{"switchgear", "return next.Hold >= max(1, unheard),", "return unheard != 0 && next.Hold >= unheard,"}),
	without("AGE_SPARES_A_LATER_ORDER", "../systemtest/switches/WhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest", change{"switchgear", "now - next.HeldFor", "now"}),
	without("USED_KEY_IS_NO_ORDER", "../systemtest/switches/ARepeatClosesNoTieThatAnIslandHasOpened", change{"site", "used := s.gear != nil &&", "used := false &&"}),
	without("CONTROLLER_OUTDATES", "../systemtest/switches/ARepeatUndoesNoLaterRequestOfTheController", change{"switchgear", "s.requests.HearController(now, is.Asks)", ""}),
	without("LOG_SHOWS_A_LATER_REQUEST", "../systemtest/orders/AnOldRepeatReplacesNoStatusFromBeforeARestart", change{"requests", "case tell.Replaced &&", "case false &&"}),
	without("OLD_REPEAT_CROSSES_NOTHING", "../systemtest/orders/AnOldRepeatFollowsNoOrderFromJustAfterItsFirstTry", change{"../hosting/control/dispatch", "o.First != nil && o.Waited()", "false && o.Waited()"}),
	without("HOLD_STOPS_A_WITHDRAWAL", "switchgear/EachNewHoldStopsAWithdrawalOnce", withdrawalOutlastsHold),
	without("HOLD_AWAITS_A_WITHDRAWAL", "zone/AHoldAwaitsASwitchThatIsOnItsWayHome", change{"zone", "s.mayReturn(sw) || ", ""}),
	without("PRESUMED_IS_NO_READING", "zone/APresumedPositionIsNoReadingForANewLog", change{"zone", "return mo.unknown() && s.standing.Presumed", "return false && s.standing.Presumed"}),
	without("LOG_KEEPS_IT_CLOSED", "zone/OnlyAWithdrawalOpensAClosedHandOperatedSwitch", change{"zone", "s.mistaken = report.Presumed &&", "s.mistaken = false &&"}),
}
