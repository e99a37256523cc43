package planted_test

// Changes to protocol/switching.
var (
	skipStagger       = change{"switching", "z.relays[primary].earliest - z.relays[backup].stagger", "z.relays[primary].earliest"}
	primarySlowsFirst = change{"switching", "if g > relay.on && !z.backupsAllow(now, t, r, g) {", "if false {"}
	forgetOldLeases   = change{"switching", "latest: now + node.AtMost(r.Lease),", "latest: now - r.Stagger,"}
	forgetUnanswered  = change{"switching", "return g.number <= report.Answered", "return true"}
	permitOutOfOrder  = change{"switching", "if !ok || z.relays[r].latest > limit {", "if _ = limit; !ok {"}
	earliestAtArrival = change{"switching", "m.SentAfter+node.AtLeast(assured)", "m.Arrived+node.AtLeast(assured)"}
	moveOutOfTurn     = change{"switching", " && !c.waits(p, c.target(p, d))", ""}
	backOutOfTurn     = change{"switching", " && !slices.ContainsFunc(c.moves[p.moves[p.sure-1]].before, c.mayBeMade)", ""}
	forgetGrantedMove = change{"switching", "min(p.least, step), max(p.most, step), number", "p.least, p.most, number\n_ = step"}
	narrowByOldAnswer = change{"switching", "if number >= p.granted ||", "if true ||"}
	lapseWithoutDrift = change{"switching", "node.AtMost(min(report.Remaining, relay.lease))", "min(report.Remaining, relay.lease)"}
	putBackAnywhere   = change{"switching", "func (s Standing) Turn(r int) Turn {", "func (s Standing) Turn(r int) Turn {\nif s.Open = false; true {\nreturn s.straight(r)\n}"}
	waitWithAPerson   = change{"switching", "return entering && s.Relays[r].Theirs", "return false && entering && s.Relays[r].Theirs"}
	countOnAPerson    = change{"switching", " && s.Relays[r].May[0] == s.Zone.Relays[r].Default()", ""}
	overtakeAPerson   = change{"switching", "if !s.Open || group == plan.Inactive {", "if true {"}
	ignoreStrays      = change{"switching", "return Turn{WaitsFor: stray, Draws: true}", "return goTo(p.path[p.end(s.Direction)])"}
	leaveForPeople    = change{"switching", "case positions[i] == plan.Away && !own:", "case false:"}
)

var switchingBugs = []bug{
	planting("skip-the-stagger", "P1|Invariants", skipStagger),
	planting("primary-slows-first", "P1", primarySlowsFirst),
	planting("new-leader-forgets-old-leases", "P1", forgetOldLeases),
	planting("forget-unanswered-grants", "P1", forgetUnanswered),
	planting("permit-with-leases-out-of-order", "Invariants", permitOutOfOrder),
	planting("earliest-from-arrival", "Invariants", earliestAtArrival),
	planting("move-before-its-turn", "P1", moveOutOfTurn),
	planting("move-back-before-its-turn", "P1", backOutOfTurn),
	planting("forget-a-granted-move", "P1", forgetGrantedMove),
	planting("narrow-by-an-old-answer", "P1", narrowByOldAnswer),
	planting("lapse-without-drift", "P1|Invariants", lapseWithoutDrift),
	planting("put-back-out-of-order", "Invariants", putBackAnywhere),
	planting("leave-a-switch-for-a-persons-group", "P1", leaveForPeople),
	planting("released-relay-waits-on-a-reclosing-group", "Invariants", waitWithAPerson),
	planting("count-on-a-persons-move-beside-a-silent-relay", "P1|Invariants", countOnAPerson),
	planting("released-relay-overtakes-a-persons", "P1|Invariants", overtakeAPerson),
	planting("put-back-among-relays-out-of-order", "Invariants", ignoreStrays),
	planting("release-straight-to-its-place", "Invariants", change{"switching", "range s.Others {", "range s.Others[:0] {"}),
}

var switchingRules = []rule{
	without("VALID_GROUP", "switching/OnlyAValidGroupIsGranted", change{"switching", "return limit, g >= t.Floor[r]", "return limit, true"}),
	without("TRAIL_PRIMARIES", "switching/ABackupSpeedsUpAfterItsPrimary", change{"switching", "if g < t.Least(primary.pair, p.highest()) {", "if false {"}),
	without("BACKUPS_FIRST", "switching/APrimarySlowsDownAfterItsBackup", primarySlowsFirst),
	without("LEASE_ORDER", "switching/ABackupsLeaseEndsAStaggerBeforeItsPrimarys", change{"switching", "if g < t.Least(primary.pair, p.fallback) {", "if false {"}),
	without("OLD_LEASE_IN_ORDER", "switching/ABackupCarriesNoLongLeaseToAFastGroup", change{"switching", "if ok && relay.latest <= limit {", "if ok {"}),
	without("STAGGER_IN_ORDER", "switching/ABackupsLeaseEndsAStaggerBeforeItsPrimarys", skipStagger),
	without("STAGGER_IN_EXPIRY", "switching/ASilentBackupHasFallenBackOnlyAfterItsStagger", change{"switching", "now > r.latest+r.stagger", "now > r.latest"}),
	without("SLOWER_KEEPS_LEASE", "switching/AMoveThatIsOnlyNoFasterExtendsNoLease", change{"switching", "return 0, relay.on != plan.Inactive &&", "return node.Never, relay.on != plan.Inactive &&"}),
	without("WIDEN_ON_GRANT", "switching/AnUnansweredGrantMayHaveTakenEffect", change{"switching", "relay.may.with(span{g, g}),", "relay.may,"}),
	without("KEEP_UNANSWERED", "switching/AReportHidesNoGrantThatItDoesNotAnswer", forgetUnanswered),
	without("EARLIEST_FROM_SENDING", "switching/APrimarysLeaseCountsFromWhenItsReportWasSent", earliestAtArrival),
	without("FORGET_GROUP_AT_BOOT", "switching/ARestartedRelayMayHaveALongerLeaseThanWasKnown", change{"switching", "z.relays[r].unanswered = plan.Inactive, nil", "z.relays[r].unanswered = z.relays[r].on, nil"}),
	without("ELECTION_ASSUMES_ALL", "switching/ANewLeaderTakesAnUnheardRelayToBeOnAnyGroup", change{"switching", "span{1, r.Default()}", "span{r.Default(), r.Default()}"}),
	without("ELECTION_WAITS_HOLD", "switching/ANewLeaderWaitsOutTheLeasesOfTheLast", forgetOldLeases),
	without("PERMIT_VALID", "switching/APermitWaitsForValidGroups", change{"switching", "if !ok || z.relays[r].latest > limit {", "if _ = ok; z.relays[r].latest > limit {"}),
	without("PERMIT_LEASE_ORDER", "switching/APermitWaitsForTheLeasesThatItPutsInOrder", permitOutOfOrder),
	without("MOVES_IN_ORDER", "switching/AMoveWaitsForThoseThatItComesAfter", moveOutOfTurn),
	without("UNDO_IN_ORDER", "switching/AMoveIsUndoneAfterThoseThatComeAfterIt", backOutOfTurn),
	without("COUNT_MOVE", "switching/AReversalCountsAMoveOnItsWay", forgetGrantedMove),
	without("ANSWER_TO_MOVE", "switching/OnlyTheAnswerToAMoveRulesItOut", narrowByOldAnswer),
	without("LAPSE_ALLOWS_DRIFT", "switching/TheWaitForALeaseAllowsForASlowClock", lapseWithoutDrift),
	without("PUT_BACK_IN_ORDER", "switching/AReleasedRelayTakesItsTurn", putBackAnywhere),
	without("PUT_BACK_AS_OTHERS_ALLOW", "switching/InAnOpenChangeAReleasedRelayGoesWhereTheOthersAllow", change{"switching", "\tif !s.Open {", "if true {"}),
	without("BACK_BY_OWN_ORDER", "InNormalReleasedRelaysGoBackByTheOrderThatTheyLieOn", change{"switching", "range s.Others {", "range s.Others[:0] {"}),
	without("STRAIGHT_OFF_ORDER", "switching/OffEveryOrderAReleasedRelayGoesStraight", change{"switching", "return s.behindPeople(r, straight)", "return waitFor(r)"}),
	without("LAST_READING_COUNTS", "switching/AReleasedRelayKeepsToTheOrderOnWhichAnUnreadOneWasLastRead", change{"switching", "last.proven() &&", "false &&"}),
	without("WAIT_IN_THE_CHANGE", "switching/AReleasedRelayThatMustWaitIsTakenBackWhereItStands", waitWithAPerson),
	without("ONLY_FROM_NORMAL", "switching/ARelayThatAPersonHasMovedOnWaitsForOneThatIsSilent", countOnAPerson),
	without("OVERTAKE_NOBODY", "switching/AReleasedRelayOvertakesNoRelayOfAPersons", overtakeAPerson),
	without("STRAYS_FIRST", "switching/TheZonesOwnRelaysGetInOrderBeforeOneIsPutAmongThem", ignoreStrays),
	without("LEASES_END_FIRST", "switching/NoReleasedRelayLeavesNormalBesideAPersonsLease", change{"switching", "stand.Leased && other != r", "stand.Leased && false"}),
	without("STATED_NEEDS_ORDER", "switching/AStatedModeNeedsAProvenOrderAndNoSwitchAgainstIt", change{"switching", "case g.proves(goal):", "case true:"}),
	without("STAY_UNDER_SWITCH", "ForgottenChoicesUnderAClosedTieAreNotGuessedAt", leaveForPeople),
}
