package planted_test

// Changes to a standby's takeover.
var (
	rightForEver     = change{"zone", "ri.clocks[r].at(from) + length", "ri.clocks[r].at(from) + time.Hour"}
	rightFromArrival = change{"relay", "\tif named := g.Stint != 0", "if g.Until != 0 { g.Until = n.state.grantedAt + 5*time.Second }\nif named := g.Stint != 0"}
	probeUnasked     = change{"relay", "command.By = min(command.By, r.node.stint.right)", ""}
	noWaitForRight   = change{"zone", "ri.ends[r] = max(ri.ends[r], from+node.AtMost(length))", ""}
	noWaitAsElected  = change{"zone", "return t.elected + length", "return t.elected"}
	rightMeanwhile   = change{"zone", ".Usable.Set && !ending", ".Usable.Set && (!ending || ending)"}
	stintUnlogged    = change{"zone", "\tst.standbys, st.rights =",
		"for r, stint := range st.log.saved.Stints { st.log.saved.Stints = st.log.saved.Stints.With(r, min(stint, 1)) }\nst.standbys, st.rights ="}
	newLogHasAStint = change{"replica", "Hazards: left.Hazards}", "Hazards: left.Hazards, Stints: make(ledger.Stints, 0, 1)}\n" +
		"for _, r := range r.cfg.Standbys { state.Stints = state.Stints.With(r, 1) }"}
	keepTheBase = []change{
		{"relay", "\tn.state.fenced, n.state.stale", "n.state.recalled = place{base: max(last.base, last.recalled.base)}\nn.state.fenced, n.state.stale"},
		zonesWordIgnored,
	}
	placeOnDisk = []change{
		{"relay", "n.spec.Others > 0 && !n.cfg.Paired && n.stint.number == sole }", "n.spec.Others > 0 }"},
		{"relay", "memory.Set(placeFact, 0) // its twin", "_ = 0 // its twin"},
		{"relay", "\tn.state.fenced, n.state.stale", "n.recall(now)\nn.state.fenced, n.state.stale"},
		zonesWordIgnored,
	}
	// zonesWordIgnored takes out a second guard, which helps a node with an old memory only while no move is open.
	zonesWordIgnored = change{"relay", "if s.elsewhere && s.spec.has(s.Group) &&", "if s.relay.(sharedRelay).node.stint.number == sole && s.elsewhere && s.spec.has(s.Group) &&"}
	noWaitForW       = change{"relay", "\tn.state.fenced, n.state.stale", "n.state.quietUntil = now\nn.state.fenced, n.state.stale"}
	forgetTheMove    = change{"zone", "\tst.leases.forgetLife(r, ",
		"if mo, relay := st.leases.modes, &st.leases.relays[r]; mo.change != nil && relay.Answered { mo.hearStep(r, relay.number, relay.report.Group) }\nst.leases.forgetLife(r, "}
	forgetTheChoice   = change{"zone", "\tst.leases.forgetLife(r, ", "st.leases.people.at[r] = person{}\nst.leases.forgetLife(r, "}
	silenceIgnored    = change{"zone", "return dead || st.reached(", "return dead && false || st.reached("}
	addedAtOnce       = change{"zone", "(v.firstMayWrite && !first.answered) || ", ""}
	unpairedRemembers = []change{
		{"relay", "\tif !n.cfg.Paired {\n\t\tn.cfg.Memory.Set(placeFact, 0)", "if !n.cfg.Paired {\nlast.quietUntil = n.state.quietUntil\nn.state = last\nn.cfg.Memory.Set(placeFact, 0)"},
	}
	unpairedNeedsNoRight = change{"relay", "n.state.alone = true\n", "n.state.alone = true\nif !cfg.Paired { n.state.relay = relay }\n"}
	lastStintUnanswered  = change{"zone", "if relay.report.Answered >= p.first {", "if relay != nil {"}
	writesIgnored        = change{"zone", "(!relay.lost && !cannotMove)", "(!relay.lost && (cannotMove || true))"}
	spareNotTold         = change{"zone", "Ordered: s.epoch < st.log.ordered", "Ordered: false"}
	rightsStayShort      = change{"zone", "needed := timeToMove + tripsPerRight*trip", "needed := timeToMove"}
	twinForgotten        = change{"relay", "n.cfg.Memory.Set(twinFact, 1)", ""}
	leftIsOver           = change{"zone", "max(arrived+left, ", "max(arrived+0*left, "}
	leftOfThisTermOnly   = change{"zone", "\t\tif missing || st.yields(now, r) {", "if missing { withheld = append(withheld, ledger.Withholding{Relay: r}) } else if st.yields(now, r) {"}
	neverHangUp          = change{"relay", "const hangUpAfter = 7 * time.Second", "const hangUpAfter = time.Hour"}
)

var standbyBugs = []bug{
	planting("right-never-ends", "Invariants|P1", rightForEver),
	planting("right-from-the-grants-arrival", "Invariants|P1", rightFromArrival),
	planting("probe-without-a-right", "Invariants", probeUnasked),
	planting("stint-before-the-right-ends", "Invariants", noWaitForRight),
	planting("stint-before-an-old-leaders-right-ends", "Invariants", noWaitAsElected),
	planting("stint-before-the-logged-wait-ends", "Invariants", leftIsOver),
	planting("logged-wait-forgets-earlier-terms", "Invariants", leftOfThisTermOnly),
	planting("new-log-waits-for-no-long-right", "Invariants|P1", change{"zone", "now + node.AtMost(node.LongestRight)}", "now}"}),
	planting("right-while-a-stint-is-logged", "Invariants", rightMeanwhile),
	planting("new-leader-forgets-who-serves", "Invariants", stintUnlogged),
	planting("new-log-starts-with-a-stint", "Invariants", newLogHasAStint),
	planting("node-remembers-its-last-stint", "Convergence|P4", keepTheBase...),
	planting("paired-node-stores-its-place", "Convergence|P4", placeOnDisk...),
	planting("stint-does-not-wait-for-a-write", "Invariants", noWaitForW),
	planting("takeover-forgets-a-move", "Convergence|P1|P4", forgetTheMove),
	planting("takeover-forgets-a-choice", "Invariants", forgetTheChoice),
	planting("silence-ends-no-stint", "Invariants", silenceIgnored),
	planting("cut-off-node-keeps-its-line", "Invariants", neverHangUp),
	planting("added-standby-takes-over-at-once", "Invariants|P1", addedAtOnce),
	planting("node-that-cannot-write-keeps-its-relay", "Invariants", writesIgnored),
	planting("standby-vouches-for-old-disks", "Invariants|P2|P3|Convergence",
		change{"relay", "&n.leader, n.witnessed())", "&n.leader, n.epoch)"}, change{"relay", "Keep(now, &n.cfg, n.witnessed())", "Keep(now, &n.cfg, n.epoch)"}),
	planting("rights-do-not-follow-the-network", "Invariants", rightsStayShort),
	planting("first-node-forgets-its-twin", "Invariants", twinForgotten),
	planting("unaware-node-needs-no-right", "Invariants", unpairedNeedsNoRight),
	planting("unaware-node-remembers-past-its-twin", "Convergence|P4", unpairedRemembers...),
}

var standbyRules = []rule{
	without("RIGHT_ENDS", "AFrozenNodeMovesNothingOnceItsTwinServes", rightForEver),
	without("RIGHT_FROM_STAMP", "AFrozenNodeMovesNothingOnceItsTwinServes", rightFromArrival),
	without("RIGHT_NEEDS_USABLE_STAMP", "zone/ARightNeedsAUsableStampAndNoEndInFlight", change{"zone", "st.leases.relays[r].Usable.Set && !ending", "!ending"}),
	without("PROBE_NEEDS_RIGHT", "relay/EveryWriteOfAPairedNodeNeedsARight", probeUnasked),
	without("WAIT_OUT_RIGHT", "AFrozenNodeMovesNothingOnceItsTwinServes", noWaitForRight),
	without("WAIT_FROM_ELECTION", "AFrozenNodeMovesNothingOnceItsTwinServes", noWaitAsElected),
	without("NO_RIGHT_MEANWHILE", "zone/ARightNeedsAUsableStampAndNoEndInFlight", rightMeanwhile),
	without("STINT_IN_LOG", "ANewLeaderFindsWhoServesInTheLog", stintUnlogged),
	without("NEW_LOG_HAS_NO_STINT", "ALostLogWaitsOutTheRightsThatItMayHaveGiven", newLogHasAStint),
	without("STINT_STARTS_AFRESH", "ANodeThatServesAgainInventsNoPerson", keepTheBase...),
	without("STINT_WAITS_W", "ANewStintWaitsForTheLastOnesWrite", noWaitForW),
	without("NO_PLACE_ON_DISK", "ANodeThatServesAgainInventsNoPerson", placeOnDisk...),
	without("REPORT_OF_THIS_STINT", "zone/AReportOfAnEarlierStintIsNotHeard", change{"zone", "if reports && report.Answered < p.first {", "if false {"}),
	without("ALWAYS_SELECT", "../testbed/emulate/ARelayThatMustBeSelectedIsNeverOperatedDirectly", change{"../hosting/devices/gateway", ", mustSelect: host.MustSelect", ""}),
	without("MOVE_OUTLASTS_STINT", "ANewStintWaitsForTheLastOnesWrite", forgetTheMove),
	without("CHOICE_OUTLASTS_STINT", "APersonsChoiceOutlastsATakeover", forgetTheChoice),
	without("RELEASE_ENDS_WITH_STINT", "zone/AReleaseEndsWithItsStint", change{"zone", "m.Boot ^= st.number(r) << 32", ""}),
	without("SILENCE_ENDS_STINT", "AStandbyTakesOverInMidChange", silenceIgnored),
	without("STAMP_AGES_ON_ITS_WAY", "zone/AStampThatWasLongOnItsWayIsTooOldForAMove", change{"zone", "relay.Usable.SentAfter+2*ri.link.RoundTrip(relay.ID)", "node.Never"}),
	without("NO_REACH_ENDS_STINT", "ARelayThatNeitherNodeReachesChangesHandsEverMoreSeldom", change{"zone", " || st.reached(now, p.troubledAt+p.patience)", ""}),
	without("AGE_ENDS_NO_STINT", "NoStintEndsWhileAllIsWell", change{"zone", "\tcannotMove := relay.report.Unwritable && st", "if now-relay.freshAt > leastPatience { return true }\ncannotMove := relay.report.Unwritable && st"}),
	without("BEAT_KEEPS_THE_LINE", "TheBeatKeepsAnIdleNodeOnItsLine", change{"relay", "n.rest.bond.Watch.Stood(now))", "0)"}),
	without("BEAT_IS_THE_SERVERS", "AnIdleRelayIsTakenOverOnceItsOwnProcessFallsSilent",
		change{"zone", "at.spared && !at.bond.Watch.Vouched()", "false"}, change{"zone", "suits && at.isVouchedFor()", "suits && (at.spared || at.isVouchedFor())"}),
	without("OUTLIVE_THE_TWIN", "AMoveByAStandbyThatIsBeingRemovedIsNoPersons", unpairedRemembers...),
	without("FIRST_NODE_IS_RELIEVED_FIRST", "AnAddedStandbyWaitsForTheFirstNode", addedAtOnce),
	without("DRIVER_FIRST", "AnAddedStandbyWaitsForTheFirstNodesDriver", change{"relay", "if n.state.pending && n.state.command.Op != device.Read {", "if false {"}),
	without("VACANCY_GRANTS_NOTHING", "zone/AGrantToAVacantRelayLeavesNoNodeAlone", change{"zone", "st.number(r), st.vacant(r)", "st.number(r), false"}),
	without("ANY_STINT_NEEDS_A_RIGHT", "AFirstNodeThatKnowsOfNoStandbyProbesOnlyWithARight", unpairedNeedsNoRight),
	without("NO_PLACE_IN_A_STINT", "AFirstNodeThatKnowsOfNoStandbyStoresNoPlaceBesideOne", change{"relay", " && n.stint.number == sole }", " }"}),
	without("ALONE_ONLY_AFTER_ITS_STINT", "zone/TheLastStintIsTheFirstNodes", change{"zone", " && !relay.ID.IsStandby():", ":"}, lastStintUnanswered),
	without("LAST_STINT_IS_ANSWERED", "zone/TheLastStintIsTheFirstNodes", lastStintUnanswered),
	without("NO_WRITE_ENDS_STINT", "AStandbyRelievesANodeThatCannotWrite", writesIgnored),
	without("FAILED_NODE_GETS_NO_RIGHT", "AStandbyRelievesANodeThatCannotWrite", change{"zone", "return st.spareOf(r).answeredAt >", "return false && st.spareOf(r).answeredAt >"}),
	without("EVERY_MOVE_EXPIRES", "AFrozenCopyOfASoleNodeMovesNothing", change{"zone", "return max(1, min(wanted, latest))", "return max(wanted, latest, node.Never)"}),
	without("RIGHT_FROM_A_MAJORITY", "zone/ALeaderThatIsNotFollowedGivesNoLongerRights", change{"zone", "c.at(ri.replica.Confirmed()) + node.LongestRight", "node.Never"}),
	without("LENGTH_FOLLOWS_THE_TRIP", "AStandbyTakesOverWhileEveryMessageTakesTwoSeconds", rightsStayShort),
	without("LENGTH_IN_LOG_FIRST", "zone/ARightIsNoLongerThanTheLogSays", change{"zone", "min(rightFor(trip), loggedRight(ri.log))", "rightFor(trip)"}),
	without("WAIT_OUT_LOGGED_LENGTH", "zone/ANewLeaderWaitsOutTheLoggedLength", change{"zone", "node.AtMost(loggedRight(g))", "node.AtMost(shortestRight)"}),
	without("LENGTH_FALLS_LAST", "zone/ARightIsNoLongerThanTheLogSays", change{"zone", "lastEnd-node.AtMost(ample)", "0"}),
	without("NEW_LOG_WAITS_FOR_BOTH", "ANewLogWaitsOutTheLongestRightOfASilentNode", change{"zone", " || (v.standbyMayWrite && !standby.answered)", ""}),
	without("TWIN_IS_REMEMBERED", "ANewLogWaitsOutTheRightOfAStandbyThatIsBeingRemoved", twinForgotten),
	without("WITHHELD_FROM_THE_PROPOSAL", "zone/NoRightIsGivenWhileAnyLeaderMayFindItWithheld", change{"zone", " || (g.flight != nil && g.flight.Withheld.Has(r))", ""}),
	without("WITHHELD_UNTIL_CERTIFIED", "zone/NoRightIsGivenWhileAnyLeaderMayFindItWithheld", change{"zone", "g.saved.Withheld.Has(r) || ", ""}),
	without("LEFT_COVERS_EARLIER_TERMS", "ALoggedWaitCoversTheRightsOfEveryEarlierLeader", leftOfThisTermOnly),
	without("WAIT_OUT_WHAT_IS_LEFT", "ALoggedWaitCoversTheRightsOfEveryEarlierLeader", leftIsOver),
	without("RECOVERY_WAITS_AGAIN", "OldDisksDoNotShortenATakeoversWait", change{"zone", "recovered+length))", "recovered))"}),
	without("SPARE_STORES_THE_EPOCH", "AStandbyDoesNotVouchForDisksThatLackAnOrder", spareNotTold),
	without("ANSWER_AWAITS_THE_SPARE", "AHoldThatNoSpareHasStoredIsLeftToTheAPI", change{"zone", "!st.anyPaired() ||", "true ||"}),
	without("API_STANDS_IN_FOR_A_SPARE", "AHoldThatNoSpareHasStoredIsLeftToTheAPI", change{"zone", "&wire.Keep{Epoch: epoch}", "&wire.Keep{Term: l.term, Epoch: epoch}"}),
	without("OLD_FOLDER_SHUNS", "AnAgentWithAnOldFolderGrantsNothingToANodeThatWasMoved", change{"agent", "p.link.Shun(old)", "_ = old"}),
	without("SUPPORT_AFTER_TELLING", "AnAgentThatHasNotHeardOfAMoveDoesNotLead", change{"agent", "mayComeToLead && a.placements", "mayComeToLead && false && a.placements"}),
	without("RESTART_IS_TOLD_AGAIN", "AnAgentWithAnOldFolderGrantsNothingToANodeThatWasMoved", change{"agent", "\tif m.NewBoot {\n\t\tp.heard", "if false {\np.heard"}),
	without("COUNTS_MAY_FALL", "AnAgentWithAnOldFolderGrantsNothingToANodeThatWasMoved", change{"agent", "Moved: word.Moved}", "Moved: append(word.Moved, last.Moved...)}"}),
	without("HANG_UP_UNHEARD", "ANodeThatIsCutOffHangsUp", neverHangUp),
	without("NO_REDIAL_UNHEARD", "ANodeThatIsCutOffDoesNotTakeTheLineBack", change{"relay", "heard+redialWithin", "heard+hangUpAfter"}),
	without("HANG_UP_DISMISSED", "ARelayThatNeitherNodeReachesChangesHandsEverMoreSeldom", change{"relay", "\t\tn.beginStint(now, standingBy)", ""}),
}
