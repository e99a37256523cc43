package planted_test

var waiverRules = []rule{
	without("WAIVER_OUTRANKS_ORDERS", "../hosting/api/OrdersAreTakenDuringAChange", change{"zone", "case mo.desk.book.Waived():", "case false:"}),
	without("WAIVER_KEEPS_ORDERS", "../hosting/api/OrdersAreTakenDuringAChange", change{"zone", "case mo.desk.book.Waived():", "case mo.desk.book.Waived():\nmo.plain = 0"}),
	without("NEW_PLAN_ENDS_A_WAIVER", "../hosting/api/OnlyTheFeederThatIsLoadedLeavesFastTrip", change{"zone", "d.cfg.Turn >= order.Turn:", "false:"}),
	without("ABANDONING_ENDS_A_WAIVER", "../hosting/api/AnAbandonedChangeGivesAFeederItsOrdersBack", change{"../hosting/control", "\t\td.reviewWaivers()\n", ""}),
	without("WAIVER_SPARES_KEPT_MODES", "../hosting/api/OnlyTheFeederThatIsLoadedLeavesFastTrip", change{"../hosting/api", "gate.Keeps(name, ordered):", "false:"}),
	without("KEPT_MODE_IS_PROVEN", "../planning/planner/AModeIsKeptOnlyWhereItIsProvenMeanwhile", change{"../planning/planner/modes", " || c.ordered.proveEnd(v.pathsOf(c)) != nil", ""}),
	without("LOADING_READS_THE_GROUPS", "../hosting/api/NoRelayIsLoadedOnceAWaiverIsCancelled",
		change{"../hosting/ready", "case *g.Group != g.Default:\n\t\t\ts.object(", "case false:\ns.object("}),
}
