package planted_test

const (
	unwantedStep = "if !a.wants(r, step.group, step.phase) {"
	armsTheGrant = "grant.After, grant.Until = o.after, o.until"
)

// Changes to armed steps.
var (
	cueOfAnyGroup     = change{"relay", " || p.Group != c.Group", ""}
	outlastNewer      = change{"relay", "n.armed, n.newest, n.state.told = nil, ", "n.newest, n.state.told = "}
	forgetTheArmed    = change{"switching", "{ c.relays[r].arming = armed }", "{ p := &c.relays[r]; p.arming, p.least, p.most = armed, p.sure, p.sure }"}
	oneCueIsEnough    = change{"relay", "slices.ContainsFunc(g.After, ", "slices.ContainsFunc(g.After[:1], "}
	neverAsideIfArmed = change{"switching", "(p.most == 0 || p.arming == armed)", "p.most == 0"}
)

var armedBugs = []bug{
	planting("cue-of-any-group", "P1", cueOfAnyGroup),
	planting("one-cue-is-enough", "P1", oneCueIsEnough),
	planting("armed-step-never-lapses", "Invariants", change{"zone", "longestArmedTrip) + armedFor", "longestArmedTrip) + time.Hour"},
		change{"zone", "moves || probes || mayHaveLeft {", "(moves || probes || mayHaveLeft) && !g.Armed() {"}),
	planting("armed-step-outlasts-a-newer-grant", "P1|Invariants", outlastNewer),
}

var armedRules = []rule{
	without("STEP_AWAITS_CUE", "AnArmedStepWaitsForTheVeryReportThatItNames", change{"relay", "|| n.cued(g))", "|| true)"}),
	without("CUE_NAMES_GROUP", "AnArmedStepWaitsForTheVeryReportThatItNames", cueOfAnyGroup),
	without("CUE_NAMES_GRANT", "AnArmedStepWaitsForTheVeryReportThatItNames", change{"relay", " || p.Answered < c.Number", ""}),
	without("CUE_NAMES_TERM", "AnArmedStepWaitsForTheVeryReportThatItNames", change{"relay", "p.Term != g.Term || ", ""}),
	without("CUE_IS_ON_ITS_WAY", "switching/AStepIsArmedOnlyBehindOneThatGoesItsWay", change{"switching", "!q.passes(c.moves[m].step, d)", "q.first == 0"}),
	without("RULE_OUT_ONCE_EXPIRED", "AnArmedStepIsNotRuledOutWhileItCanStillBeCued", change{"zone", "a.reached(now, e.at) && ", ""}),
	without("RULE_OUT_ONLY_UNCUED", "switching/AnArmedStepThatHasLapsedIsRuledOutOnlyIfItsCueIsKnownNotToBeMade", change{"switching", "if !mayHaveCued(m) {", "if !mayHaveCued(m) || true {"}),
	without("COUNT_THE_ARMED", "switching/AnArmedStepKeepsItsCueFromBeingUndone", forgetTheArmed),
	without("NEWER_GRANT_VOIDS", "AnArmedStepIsVoidedByAPersonInAnotherProcess", outlastNewer),
	without("ARM_ONLY_WHO_ASKS", "ANodeThatNamesNoProcessIsSentNothingBeforeItsTurn", change{"zone", "able := relay.process != 0 && ", "able := "}),
	without("ARM_NO_LEASE", "NoLeaseIsArmed", change{"zone", armsTheGrant, armsTheGrant +
		"\nif relay.process != 0 && o.lease > 0 && r < 2 { grant.After = []wire.Cue{{Relay: r + 1, Group: o.group}} }"}),
	without("ASIDE_OVER_ARMED", "switching/AnArmedRelayStepsAsideWithNoAnswerFirst", neverAsideIfArmed),
	without("ASIDE_NAMES_ITS_START", "ASideStepThatComesAfterTheArmedOneIsRefused", change{"relay", " || n.spec.fallback(g.From) != n.spec.fallback(s.Group)", ""}),
	without("ARMED_IS_POLLED", "ArmingHidesNoSilenceBehindASlowRelay", change{"zone", " || (renewals{a.leases}).pollIsDue(now, relay, step.polled)", ""}),
	without("GRANT_EXPIRES", "AnArmedStepLapsesAndIsGrantedAgainPlainly", change{"wire", "cmp.Or(m.Until, node.Never)", "cmp.Or(node.Never, m.Until)"}),
	without("EXPIRY_FROM_STAMP", "AnArmedStepThatArrivesLateHasLapsed",
		change{"relay", "\tcase *wire.Grant:\n", "\tcase *wire.Grant:\nif body.Armed() { body.Until = now + time.Second }\n"}),
	without("EXPIRY_CAPS_THE_WRITE", "relay/ASelectionLeavesBeforeItsGrantExpires", change{"relay", "min(s.leaveBy(now), expiry)", "s.leaveBy(now)"}),
	without("ARMED_ONCE", "switching/AStepIsArmedOnce", change{"switching", " || p.arming != unarmed", ""}),
	without("PLAIN_NEVER_EXPIRES", "ArmingMakesNoChangeSlower", change{"zone", armsTheGrant, armsTheGrant + "\nif o.step && o.after == nil { grant.Until = relay.Usable.Value + armedFor }"}),
	without("WAY_BACK_VOIDS", "TheWayBackWaitsForNoArmedStepToLapse", change{"zone", unwantedStep, "if (halt{a.modes}).stands() {"}),
	without("PERSON_VOIDS", "AnArmedStepIsVoidedByAPersonInAnotherProcess", change{"zone", unwantedStep, "if !a.wants(r, step.group, step.phase) && !(halt{a.modes}).stands() {"}),
	without("NEIGHBOURS_PERSON_VOIDS", "AnArmedStepIsVoidedByANeighboursPersonWithNoLeader", change{"relay", " || n.meetsPerson(g)", ""}),
	without("HOLD_VOIDS_FOR_A_SWITCH", "TheWayBackWaitsForNoArmedStepToLapse", change{"zone", unwantedStep, "if !a.wants(r, step.group, step.phase) && !a.modes.desk.anyRelayHeld() {"}),
	without("HOLD_SPARES_THE_REST", "AHoldVoidsOnlyTheArmedStepsThatServeASwitch", change{"zone", unwantedStep, "if !a.wants(r, step.group, step.phase) || a.modes.desk.anyRelayHeld() {"}),
}
