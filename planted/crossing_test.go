package planted_test

// Changes to the way between two fast trips.
var (
	leaveToGoOn     = change{"zone", "goalIsAhead := mo.zone.Extends(goal, mo.in) || ", "goalIsAhead := "}
	neverHalt       = change{"zone", "; mo.change.Only(r, end) {", "; false && mo.change.Only(r, end) {"}
	changeOverEarly = change{"zone", " && mo.change.NoneBeyond(mo.zone.Ends(goal))", ""}
	goBackFromShort = change{"zone", "!mo.change.NoneShort(mo.zone.Ends(goal))", "false && !mo.change.NoneShort(mo.zone.Ends(goal))"}
	neverChangeOver = change{"zone", "if !shared || c.barred() {", "if !shared || true {"}
	crossInASilence = change{"zone", "case !mo.zone.Crosses(mo.in, goal):", "case true:"}
)

var crossingBugs = []bug{
	planting("reclose-between-two-fast-trips", "Invariants", crossInASilence, leaveToGoOn, neverChangeOver),
	planting("cross-through-normal", "Invariants|Convergence", leaveToGoOn, neverChangeOver, neverHalt, goBackFromShort),
	planting("change-over-from-beyond", "P1|Convergence|Run", changeOverEarly),
}

var crossingRules = []rule{
	without("ONWARD_WITHOUT_LEAVING", "zone/AZoneGoesOnToTheLongerFastTripWithoutLeavingItsOwn", leaveToGoOn),
	without("HALT_AT_THE_SHORTER", "zone/RelaysGoBackOnlyAsFarAsTheShorterFastTrip", neverHalt),
	without("OVER_WITH_NONE_BEYOND", "zone/RelaysGoBackOnlyAsFarAsTheShorterFastTrip", changeOverEarly),
	without("BACK_WITH_NONE_SHORT", "zone/NoRelayGoesBackWhileAnotherMayBeShortOfFastTrip", goBackFromShort),
	without("NO_CROSSING_IN_SILENCE", "zone/SilenceKeepsAZoneInTheModeForFireThatItHas", crossInASilence),
}
