package planted_test

// Changes to ties on a fire day.
var (
	tieThroughNormal = []change{
		{"zone", "zone.ModeFor(site, m.In, m.Ordered)", "zone.ModeOf(site)"},
		{"zone", "case sw.modes.ordered != 0 && !atItsBase:", "case sw.modes.ordered != 0 && !atItsBase && s.plan.Island:"},
	}
	tieFromMidChange  = change{"zone", "if onward && mo.phase != node.Closed {", "if false {"}
	tieGoesByTheOrder = change{"zone", "zone.ModeFor(site, m.In, m.Ordered)", "zone.ModeFor(site, m.Ordered, m.Ordered)"}
	tieEndsInNormal   = change{"zone", "mo.in = mo.zone.Base(mo.in)", "mo.in = 0"}
	foundTieIsNoOrder = change{"zone", "ordered, isOrder = mo.zone.Base(goal), false", "ordered, isOrder = 0, false"}
	baseIsRuledOut    = change{"zone", "pe.mayGoBy(mode) || pe.onTheWay(mode)", "pe.mayGoBy(mode)"}
	anySupplierWillDo = change{"switchgear", "return p.Taken && !p.FromFastTrip", "return false"}
)

var fireDayBugs = []bug{
	planting("tie-leads-through-normal", "Invariants", tieThroughNormal...),
	planting("supplier-recloses-onto-a-fast-trip", "Invariants", anySupplierWillDo),
	planting("island-bars-the-way-to-a-ties-base", "Convergence", baseIsRuledOut),
}

var fireDayRules = []rule{
	without("TIE_FROM_FAST_TRIP", "zone/AZoneInFastTripServesATieFromThereAndReturnsThere", tieThroughNormal...),
	without("TIE_AWAITS_ITS_BASE", "zone/ATieWaitsUntilFastTripIsComplete", tieFromMidChange),
	without("TIE_KEEPS_ITS_MODE", "zone/AZoneKeepsTheModeThatItHasBegunForATie", tieGoesByTheOrder),
	without("TIE_RETURNS_TO_BASE", "zone/AZoneInFastTripServesATieFromThereAndReturnsThere", tieEndsInNormal),
	without("FOUND_TIE_KEEPS_BASE", "zone/ANewLogUnderATieKeepsTheFastTripThatItCameFrom", foundTieIsNoOrder),
	without("LEAVE_RULES_NOTHING_OUT", "zone/AReleasedRelayGoesByABaseThatIsRuledOut", change{"zone", "sw.away && sw.served().attended {", "false {"}),
	without("BASE_IS_ON_THE_WAY", "zone/AReleasedRelayGoesByABaseThatIsRuledOut", baseIsRuledOut),
	without("SUPPLIER_TRIPS_ONCE", "switchgear/AFeederInFastTripIsFedOnlyByAnother", anySupplierWillDo),
}
