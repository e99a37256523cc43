package planted_test

// Changes to side steps.
var (
	neverHeldUp             = change{"zone", "mo.change.SetHeldUp(true)", "mo.change.SetHeldUp(false)"}
	countFromTheOpening     = change{"zone", "(c.wantedAt != 0 && ", "(false && "}
	waitAsLongForSlowRelays = change{"zone", "return max(0, patience)", "return max(heldAnyway, patience)"}
	neverPinASlowLease      = change{"zone", " || p.outlastsTheWait(now)", ""}
	neverRecall             = change{"zone", "return leasing && le.modes", "return false && leasing && le.modes"}
	noneBesideAPerson       = change{"zone", "to == oneShot", "false"}
	noneBesideABypass       = change{"zone", "return by.spares(mode) || plan.ForFire(by.zone.ModeName(mode))", "return by.spares(mode)"}
	goOnBesideABypass       = change{"zone", " || h.awaitsReturn() }", " }"}
	returnOnlyAtRest        = change{"zone", " || halt{mo}.admitsReturn()", ""}
	releaseIntoTheMode      = change{"zone", "s.Mode = pe.zone.Halted(pe.modes.in)", ""}
	sideStepWaits           = change{"switching", "!c.waits(p, c.target(p, d))", "!c.waits(p, c.target(p, d)) && !(p.aside && c.waits(p, 2))"}
	passOutOfTurn           = change{"switching", "!c.waits(p, c.target(p, d))", "!c.waits(p, p.sure+1)"}
	countOneStep            = change{"switching", "\tstep := c.target(p, d)\n", "\tstep := p.sure + int(d)\n"}
	stayAside               = change{"switching", "return p.most == p.sure && ", "return p.most == p.sure && !(p.aside && p.sure == sideStep) && "}
)

var asideIsNormal = change{"switching", "r := 0; lies && r <", "r := 0; false && r <"}

var asideBugs = []bug{
	planting("new-log-takes-a-side-step-for-normal", "Convergence|P1|P4", asideIsNormal),
	planting("reclose-beside-a-silent-relay", "Invariants", neverHeldUp),
	planting("wait-out-slow-writes-before-a-side-step", "Invariants",
		countFromTheOpening, change{"peer", "min(c.write, QuickWrite)", "c.write"}, change{"zone", "mo.phased+mo.countdowns.patience()", "mo.phased+mo.countdowns.patience()+mo.zone.Slowest(mo.moves(mo.in))"}),
	planting("wait-afresh-after-each-election", "Invariants", change{"zone", "\tmo.countdowns.meet()\n", ""}),
	planting("lease-a-slow-relay-after-the-order", "Invariants", neverRecall),
	planting("count-the-hold-up-from-the-opening", "Invariants", countFromTheOpening, waitAsLongForSlowRelays),
	planting("change-a-curve-beside-a-slow-lease", "P1", change{"zone", "c.wantedAt+c.patience()", "c.wantedAt"}, change{"zone", " || h.anyLingers()", ""}),
	planting("reclose-beside-a-person", "Invariants", noneBesideAPerson),
	planting("reclose-beside-a-needed-bypass", "Invariants", noneBesideABypass),
	planting("change-a-curve-beside-a-needed-bypass", "P1", goOnBesideABypass),
	planting("keep-a-needed-relay-out", "Convergence|Invariants", returnOnlyAtRest),
	planting("pass-a-side-step-out-of-turn", "P1", passOutOfTurn),
}

var asideRules = []rule{
	without("CALL_OFF_A_STEP_BACK", "ASlowRecloserThatIsTurnedRoundStopsInFiveSeconds", change{"zone", "(pins{le}).callsOff(now, r) || le.tags.callsOff(r)", "false"}),
	without("SLOW_READING_SERVES", "AnOrderedChainStopsReclosingInTimeWithAnswersUpTo750ms", change{"relay", "case g.Fire && now < s.servesUntil()", "case false && now < s.servesUntil()"}),
	without("SERVES_ONLY_BRIEFLY", "AnOrderForFireReadsASlowRelayAgainUnlessItsLastReadingHasJustCome", change{"relay", "f.usualReading()/8", "f.usualReading()"}),
	without("REPORT_PUTS_NO_READING_OFF", "AReportDoesNotPutOffTheReadingThatEndsAWait", change{"relay", "(endsInTime || !shown)", "(true || !shown)"}),
	without("ASIDE_WHEN_HELD", "zone/AChangeIsHeldUpBySilenceOrByLastingTooLong", neverHeldUp),
	without("ASIDE_AT_ONCE_IF_EPOCHS_ARE_SLOW", "ReclosingStopsInFiveSecondsOrFourHops", change{"zone", "mo.replica.RoundTrip() >= slowEpoch", "false"},
		change{"zone", "-c.onLinks(step.Relay))", ")"}, change{"zone", "if patience < mo.replica.RoundTrip() {", "if false {"}),
	without("HOLD_UP_COUNTS_FROM_THE_ORDER", "ReclosingStopsInFiveSecondsOrFourHops", countFromTheOpening),
	without("ASIDE_SOONER_IF_SLOW", "ReclosingStopsInFiveSecondsThoughEveryRelayIsSlow", waitAsLongForSlowRelays),
	without("PIN_A_SLOW_LEASE", "SideStepsDoNotWaitForSlowLeasesToEndInOrder", neverPinASlowLease),
	without("RECALL_A_SLOW_LEASE", "AnOrderCallsOffALeaseThatASlowRelayHasYetToTake", neverRecall),
	without("LEAVE_IT_TO_THE_TIMER", "AnOrderedChainStopsReclosingInTimeWithAnswersUpTo750ms", change{"relay", " && s.fallsBackSoon(now)", " && false"}),
	without("A_LATER_READING_ANSWERS", "ReclosingStopsInTimeBesideLeasedRelaysThatAnswerSlowly", change{"relay", "s.spared(g) || n.readSinceGrant()", "s.spared(g)"}),
	without("ASIDE_WAITS_FOR_NOBODY", "switching/ARelayThatIsHeldUpStepsAsideAndGoesEitherWayFromThere", sideStepWaits),
	without("PASSING_WAITS", "switching/AHealthyChangePassesTheSideStepByBothWays", passOutOfTurn),
	without("COUNT_THE_PASSING", "switching/AHealthyChangePassesTheSideStepByBothWays", countOneStep),
	without("BACK_FROM_ASIDE", "switching/ARelayThatIsHeldUpStepsAsideAndGoesEitherWayFromThere", stayAside),
	without("THROUGH_NORMAL_ASIDE", "switching/ARelayPassesThroughNormalToFastTripWithoutReclosing", change{"switching", "\t\tnext = oneShot\n", ""}),
	without("STAY_ON_A_SHARED_COPY", "switching/ARelayOnAOneShotCopyThatModesShareIsNotDrawnOffIt", change{"switching", "at == oneShot && s.isBack(order, r)", "false"}),
	without("RELEASED_GO_ASIDE_FIRST", "ASlowRecloserThatIsReleasedStepsAsideWithinOneAnswer", change{"switching", "\t\treturn goTo(aside)\n", ""}),
	without("RELEASED_GO_ASIDE_TOGETHER", "ASlowRecloserThatIsReleasedStepsAsideWithinOneAnswer", change{"zone", "return fromNormal && ", "return false && fromNormal && "}),
	without("ASIDE_IS_NOT_NORMAL", "../testbed/search/ANewLogTakesARelayOffItsSideStep", asideIsNormal),
	without("ASIDE_BESIDE_A_PERSON", "ReclosingStopsBesideAPerson", noneBesideAPerson),
	without("ONLY_ASIDE_BESIDE_A_PERSON", "ReclosingStopsBesideAPerson", change{"zone", "to == oneShot", "true"}),
	without("ASIDE_BESIDE_A_LEASE", "ReclosingStopsBesideALeaseThatDoesNotEnd", change{"zone", "h.endless(r) || mo.countdowns", "mo.countdowns"}),
	without("ONLY_ASIDE_BESIDE_A_LEASE", "ReclosingStopsBesideALeaseThatDoesNotEnd", change{"zone", " || h.anyLingers()", ""}),
	without("BACK_BESIDE_A_LEASE", "ReclosingReturnsBesideALeaseThatDoesNotEnd", change{"zone", "mo.leases.relays[r].report.Group == oneShot", "false"}),
	without("ASIDE_BESIDE_A_BYPASS", "../systemtest/relays/ReclosingStopsBesideABypassedRelayThatTheFastTripNeeds", noneBesideABypass),
	without("ONLY_ASIDE_BESIDE_A_BYPASS", "../systemtest/relays/ReclosingStopsBesideABypassedRelayThatTheFastTripNeeds", goOnBesideABypass),
	without("ONLY_ASIDE_BESIDE_A_BYPASS", "../systemtest/relays/AReleasedRelayKeepsNormalsCurvesBesideABypassedRelayThatTheFastTripNeeds", releaseIntoTheMode),
	without("RETURN_BESIDE_SIDE_STEPS", "../systemtest/relays/ReclosingStopsBesideABypassedRelayThatTheFastTripNeeds", returnOnlyAtRest),
	without("FOUND_BESIDE_A_BYPASS", "../systemtest/relays/ANewLogGoesOnWithAFastTripThatWaitsForABypassedRelay", change{"switching", "g.Spares(mode) || onNormalsCurves", "g.Spares(mode) || false && onNormalsCurves"}),
	without("PIN_THE_PRIMARY", "ReclosingStopsBesideALeaseThatAStuckBackupNeeds", change{"zone", "(pins{le}).due(now, r)", "false"}),
	without("RENEW_THE_PINNED", "ReclosingStopsBesideALeaseThatAStuckBackupNeeds", change{"zone", " || p.readOnLease(r) && halt{le.modes}.lingers(r)", ""}),
	without("PIN_IN_LOG", "ReclosingStopsBesideALeaseThatAStuckBackupNeeds", change{"zone", "if (halt{le.modes}).endless(r) {", "if (halt{le.modes}).endless(r) && !le.leasable(r) {"}),
	without("PIN_LAPSES", "APinEndsWithTheLeaseOfASilentRelay", change{"zone", "le.known.SetPinned(r, false)", ""}),
	without("STEPS_IN_LOG", "AMoveThatALeaderHasReadInventsNoPersonAfterAPowerCut", change{"zone", "pe.movedOn(now, pe.log.saved.Origin)", "pe.log.saved.Origin"}),
	without("COUNTDOWN_ENDS_LEASES", "zone/NoLeaseIsGrantedWhileALaterLeaderMayCountOnTheirEnd", change{"zone", "return g.saved.Countdowns.Leases.Set || ", "return "}),
	without("PROPOSAL_ENDS_LEASES", "zone/NoLeaseIsGrantedWhileALaterLeaderMayCountOnTheirEnd", change{"zone", " || g.flight != nil && g.flight.Countdowns.Leases.Set", ""}),
}
