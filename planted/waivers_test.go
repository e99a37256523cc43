package planted_test

// Changes to waivers.
var (
	waiverIsOutranked = change{"zone", "if book.Waived() {\n\t\treturn 0", "if false {\nreturn 0"}
	waiverNeverEnds   = change{"zone", "tt.cfg.Turn >= order.Turn", "false"}
)

var waiverBugs = []bug{
	planting("waiver-is-outranked", "Invariants|Run", waiverIsOutranked).during("rollout"),
	planting("waiver-outlasts-its-rollout", "Invariants", waiverNeverEnds).during("rollout"),
	planting("new-plan-forgets-the-mode", "Convergence",
		change{"zone", "\tmo.adopt(m)\n", "if mo.cfg.Turn > 0 && m.Phase == node.Closed && m.Serves == 0 {\nm.In = 0\n}\nmo.adopt(m)\n"}).during("rollout"),
}

var waiverRules = []rule{
	without("WAIVER_OUTRANKS_ORDERS", "../systemtest/upkeep/OrdersAreTakenDuringAChange", waiverIsOutranked),
	without("WAIVER_KEEPS_ORDERS", "../systemtest/upkeep/OrdersAreTakenDuringAChange", change{"zone", "mo.standing = standing", "if mo.standing = standing; mo.desk.book.Waived() {\nmo.plain = 0\n}"}),
	without("NEW_PLAN_ENDS_A_WAIVER", "../systemtest/upkeep/OnlyTheFeederThatIsLoadedLeavesFastTrip", waiverNeverEnds),
	without("ABANDONING_ENDS_A_WAIVER", "../systemtest/upkeep/AnAbandonedChangeGivesAFeederItsOrdersBack", change{"../hosting/control", "\t\td.Standing.ReviewWaivers()\n", ""}),
	without("WAIVER_SPARES_KEPT_MODES", "../systemtest/upkeep/OnlyTheFeederThatIsLoadedLeavesFastTrip", change{"../hosting/api", "gate.StaysForFire(name, ordered):", "false:"}),
	without("LOST_LOG_SUSPENDS_A_WAIVER", "UnderLostLogOnlyAPersonWaivesAFastTrip", change{"zone", "&& tt.desk.book.LostLog() &&", "&& false &&"}),
	without("KEPT_MODE_IS_PROVEN", "../planning/planner/AModeIsKeptOnlyWhereItIsProvenMeanwhile", change{"../planning/planner/modes", " || c.ordered.proveEnd(v.pathsOf(c)) != nil", ""}),
	without("LOADING_READS_THE_GROUPS", "../systemtest/upkeep/NoRelayIsLoadedOnceAWaiverIsCancelled",
		change{"../hosting/ready", "case *g.Group != g.Default:\n\t\t\ts.object(", "case false:\ns.object("}),
}
