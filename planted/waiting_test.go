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
	without("ENDED_FIRE_IS_TOLD", "site/AFireOrderThatIsOverStopsAnEarlierRequest", change{"site", " || next.Fired > p.permits.newestFire", ""}),
	without("HOLD_STOPS_A_WITHDRAWAL", "site/EachNewHoldStopsAWithdrawalOnce", withdrawalOutlastsHold),
	without("HOLD_AWAITS_A_WITHDRAWAL", "zone/AHoldAwaitsASwitchThatIsOnItsWayHome", change{"zone", "s.mayReturn(sw) || ", ""}),
	without("PRESUMED_IS_NO_READING", "zone/APresumedPositionIsNoReadingForANewLog", change{"zone", "return mo.unknown() && s.standing.Presumed", "return false && s.standing.Presumed"}),
	without("LOG_KEEPS_IT_CLOSED", "zone/OnlyAWithdrawalOpensAClosedHandOperatedSwitch", change{"zone", "s.mistaken = report.Presumed &&", "s.mistaken = false &&"}),
}
