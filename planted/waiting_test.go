package planted_test

// Changes to what becomes of a switch's order that has waited.
var (
	requestOutlastsFire    = change{"zone", "case s.yieldsToFire(sw):", "case false:"}
	withdrawalOutlastsHold = change{"site", "if g.unheeded && g.State.Homing()", "if false"}
	// The zone declines the request, and the node also stops it on the news of the hold.
	holdSparesTheServed = []change{
		{"zone", "\t\treturn node.Held\n", "if sw.serves != s.ID {\nreturn node.Held\n}\n"},
		{"site", "\tif g.State.Ordered() && !g.toldSince", "if false && !g.toldSince"},
	}
)

var waitingBugs = []bug{
	planting("request-outlasts-a-fire-order", "Invariants", requestOutlastsFire, change{"site", "if g.firedIn != 0 &&", "if false &&"}),
	planting("withdrawal-outlasts-a-hold", "Invariants", withdrawalOutlastsHold),
	planting("halted-withdrawal-resumes", "Invariants", change{"site", "\tg.unheeded = g.unheeded && !g.speaks()\n", `g.unheeded = g.unheeded && !g.speaks()
		if g.State == node.Halted && g.Reason == node.Held && now > g.rolledAt+1e9 { s.enter(now, node.Course{State: node.Returning}) }
	`}),
}

var waitingRules = []rule{
	without("FIRE_STOPS_A_REQUEST", "zone/AZoneServesARequestUntilItHasStoppedForFire", requestOutlastsFire),
	without("FIRE_STOPS_ONLY_AT_HOME", "site/AFireOrderStopsOnlySwitchgearThatIsReadAtHome", change{"site", "|| s.gear.unmoved())", "|| true)"}),
	without("ENDED_FIRE_IS_TOLD", "site/AFireOrderThatIsOverStopsAnEarlierRequest", change{"site", "!p.permits.Fire || next.Fired > p.permits.newestFire", "!p.permits.Fire"}),
	without("LOG_KEEPS_THE_LAST_STOP", "../systemtest/switches/WhatItsZoneHasForgottenStopsARequest", change{"zone", "entry.Stops = d.stops", "entry.Stops.Hold = d.stops.Hold"}),
	without("FIRST_GRANT_GOES_BY_AGE", "../systemtest/switches/WhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest", change{"site", "|| fireCounts &&", "|| false && fireCounts &&"}),
	without("ONLY_TRUE_AGES_COUNT", "../systemtest/switches/WhatEndedBeforeABlackoutStopsNoRequestAfterIt", change{"site", ":= next.HoldDated, next.FireDated", ":= true, true"}),
	without("NODE_REMEMBERS_STOPS", "../systemtest/switches/WhatItsZoneHasForgottenStopsARequest", change{"site", "max(next.Hold, next.Fired)+1", "1<<62"}),
	without("NEW_NODE_HAS_HEARD_NONE", "../systemtest/orders/AHoldStopsARequestThoughItsNodeIsNewAndItsAgentsRestart", change{"site", "return next.Hold >= max(1, unheard),", "return unheard != 0 && next.Hold >= unheard,"}),
	without("AGE_SPARES_A_LATER_ORDER", "../systemtest/switches/WhatARestartedNodeHasMissedStopsOnlyAnEarlierRequest", change{"site", "now - next.HeldFor", "now"}),
	without("USED_KEY_IS_NO_ORDER", "../systemtest/switches/ARepeatClosesNoTieThatAnIslandHasOpened", change{"site", "used := s.gear != nil &&", "used := false &&"}),
	without("CONTROLLER_OUTDATES", "../systemtest/switches/ARepeatUndoesNoLaterRequestOfTheController", change{"site", "s.requests.hearController(now, is.Asks)", ""}),
	without("LOG_SHOWS_A_LATER_REQUEST", "../systemtest/orders/AnOldRepeatReplacesNoStatusFromBeforeARestart", change{"site", "case tell.Replaced &&", "case false &&"}),
	without("OLD_REPEAT_CROSSES_NOTHING", "../systemtest/orders/AnOldRepeatFollowsNoOrderFromJustAfterItsFirstTry", change{"../hosting/control", "o.First != nil && o.Waited()", "false && o.Waited()"}),
	without("HOLD_STOPS_A_WITHDRAWAL", "site/EachNewHoldStopsAWithdrawalOnce", withdrawalOutlastsHold),
	without("HOLD_AWAITS_A_WITHDRAWAL", "zone/AHoldAwaitsASwitchThatIsOnItsWayHome", change{"zone", "s.mayReturn(sw) || ", ""}),
	without("PRESUMED_IS_NO_READING", "zone/APresumedPositionIsNoReadingForANewLog", change{"zone", "return mo.unknown() && s.standing.Presumed", "return false && s.standing.Presumed"}),
	without("LOG_KEEPS_IT_CLOSED", "zone/OnlyAWithdrawalOpensAClosedHandOperatedSwitch", change{"zone", "s.mistaken = report.Presumed &&", "s.mistaken = false &&"}),
}
