package planted_test

// Changes to standing orders.
var (
	plainIsTaken          = change{"zone", "if !d.modes.unknown() && Opposes(", "if false && Opposes("}
	plainWins             = change{"zone", "d.reviewHolds(newestHold)", "d.reviewHolds(newestHold)\nif ask.Mode != nil && !d.taking.Outcome.Refused() && !d.modes.unknown() && len(d.modes.standing) > 0 {\nd.modes.ordered = *ask.Mode\n}"}
	forgetThePlainOrder   = change{"zone", "mo.standing = standing", "if mo.standing = standing; len(standing) > 0 {\nmo.plain = 0\n}"}
	orderEndsASwitch      = change{"zone", "if mo.switches.serving() {\n\t\treturn mo.zone.FirstGoal(", "if mo.switches.serving() && len(mo.standing) == 0 {\n\t\treturn mo.zone.FirstGoal("}
	leaveUnderASwitch     = change{"zone", "if !mo.switches.away {\n", "if !mo.switches.away || len(mo.standing) > 0 {\n"}
	refuseOnATie          = change{"zone", "if ask.Standing != nil {", "if ask.Standing != nil && (tt.modes.switches.serves == 0 || ask.Standing.Lifted != 0) {"}
	endByAnyClock         = change{"zone", "day = tt.cfg.Calendar()", "day = tt.cfg.Calendar()\nday.Sure = day.Latest"}
	startOnlyIfSure       = change{"zone", "startsBy = day.Latest", "startsBy = day.Sure"}
	endUnderAHold         = change{"zone", "tt.modes.crews.guard(order.Mode) && !slices", "false && !slices"}
	recloseUnderAHold     = change{"zone", "if c.guard(c.modes.zone.OrderOf(c.left)) {", "if false {"}
	dropAnEarlyCancelling = change{"ledger", "case stale:", "case stale || order.Lifted != 0 && !found:"}
	successorKeepsNoTime  = change{"zone", "timetable{", "timetable{ordersDue: node.Never, "}
	unstart               = change{"zone", "case waiverIsDone:", "case order.Started != 0 && !tt.hasCome(now, order.From, day.Latest) && order.From != 0:\norder.Started = 0\ntt.desk.write(order)\ncase waiverIsDone:"}
)

var standingBugs = []bug{
	planting("abnormal-feeder-is-leased", "Invariants", change{"zone", " || d.held(wire.Abnormal, 0)", ""}),
	planting("abnormal-feeder-begins-a-transfer", "Invariants", change{"zone", "s.rested = declared && (", "s.rested = declared && false && ("}),
	planting("abnormal-feeder-stops-an-open-transfer", "Invariants",
		change{"zone", "\tcase s.yieldsToFire(sw):\n", "case sw.desk.held(wire.Abnormal, 0) && s.standing.Position != plan.Away:\nreturn node.Abnormal\ncase s.yieldsToFire(sw):\n"}),
	planting("abnormal-feeder-keeps-its-fast-trip", "Invariants", change{"zone", "return h.Subject.KeepsMode() })", "return h.Subject != wire.OneSite })"}),
	planting("reclose-under-a-tag", "Invariants", change{"zone", "return h.Subject.KeepsMode() })", "return h.Subject.IsCrews() })"}),
	planting("unread-tag-is-dropped", "Invariants", change{"zone", "!report.Tagged && !report.Unsure &&", "!report.Tagged &&"}),
	planting("tag-is-never-lifted", "Invariants", change{"zone", "d.liftTags(r, wire.Note.IsShownTag)", ""}),
	planting("normal-ends-a-standing-order", "Invariants", plainIsTaken, plainWins),
	planting("standing-order-ends-a-switch", "P1", orderEndsASwitch, leaveUnderASwitch),
	planting("standing-order-lost-on-a-tie", "Invariants", refuseOnATie),
	planting("any-clock-ends-an-order", "Invariants", endByAnyClock),
	planting("doubt-keeps-an-order-waiting", "Invariants", startOnlyIfSure),
	planting("order-ends-under-a-hold", "Invariants", endUnderAHold),
	planting("normal-recloses-under-a-hold", "Invariants", recloseUnderAHold),
	planting("order-outruns-its-cancelling", "Invariants", dropAnEarlyCancelling),
	planting("new-leader-forgets-the-time", "Invariants", successorKeepsNoTime),
}

var standingRules = []rule{
	without("STANDING_OPPOSES_PLAIN", "AStandingOrderRefusesOneWithNoID", plainIsTaken),
	without("SAFEST_WINS", "TheEndOfOneOrderEndsNoOther", forgetThePlainOrder),
	without("SWITCH_OUTRANKS_ORDERS", "AStandingOrderWaitsForAnIsland", orderEndsASwitch, leaveUnderASwitch),
	without("ORDER_WAITS", "AStandingOrderWaitsForAnIsland", refuseOnATie),
	without("END_NEEDS_AGREEMENT", "DoubtStartsAFastTripAndNeverEndsOne", endByAnyClock),
	without("ANY_CLOCK_STARTS", "DoubtStartsAFastTripAndNeverEndsOne", startOnlyIfSure),
	without("START_IS_LOGGED", "DoubtStartsAFastTripAndNeverEndsOne", unstart),
	without("HOLD_PUTS_OFF_THE_END", "../systemtest/orders/CancellingAReusedIDLeavesTheOrderThatGuardsACrew", endUnderAHold),
	without("NEXT_ORDER_LETS_IT_END", "../systemtest/orders/OnAHeldFeederAnOrderEndsOnTimeWhileTheNextStands", change{"zone", "return takes && plan.ForFire(other.Mode)", "return false && takes && plan.ForFire(other.Mode)"}),
	without("END_IS_NOT_PASSED_ON", "operator/ATimedEndIsNotPassedOn", change{"operator", "if k.Lapsed {\n\t\tk.Lifted, k.Lapsed = 0, false", "if note.Lapsed {\nk.Lifted, k.Lapsed = 1, false"}),
	without("CANCELLING_IS_KEPT", "AnOrderThatComesAfterItsCancellingIsSpent", dropAnEarlyCancelling),
	without("REPEAT_OUTDATES_CANCELLING", "ACancellingEndsNoLaterRepeat", change{"wire", "joined.stand(nil) {", "false {"}),
	without("LOGS_PASS_IT_ON", "operator/AnyNodePassesOnWhatALogHas", change{"operator", "return outcome == wire.Taken && ", "return k.Unsaved && outcome == wire.Taken && "}),
	without("ORDER_IS_CARRIED", "ANewLogKeepsAStandingOrder", change{"ledger", "if n.Lasts() && !found &&", "if n.Stands() && !found &&"}),
	without("CANCELLING_OVERRULES", "operator/ACancellingKeepsOutWhatWasGivenBeforeIt", change{"ledger", "b.Overrules(order); overruled {", "b.Overrules(order); overruled && false {"}),
	without("CANCELLING_IS_DATED_AGAIN", "operator/ARepeatedCancellingKeepsOutWhatWasGivenMeanwhile", change{"ledger", "order.Said > note.Said:", "false:"}),
	without("NO_EDITION_OUTLASTS", "operator/ACancellingIsNotConfirmedBesideAnotherEdition", change{"ledger", "return c.Name() == n.Name()", "return c.Edition == n.Edition"}),
	without("DATE_FOLLOWS_THE_KNOWN", "operator/OnlyALaterCancellingOfItsOwnersDropsAnOrderThatNoLogHas", change{"operator", "if known.ID == id {", "if known.ID == id && false {"}),
	without("OVERRULED_COPY_ENDS", "operator/AKeptOrderThatItsWholeListOverrulesIsCancelled", change{"operator", "everywhere := true", "everywhere := false"}),
	without("FOLLOWED_ORDER_STAYS", "operator/NoClockEndsAnOrderThatAFeederFollows", change{"operator", "everywhere = everywhere && overruled", ""}),
	without("FOLLOWED_ORDER_RETURNS", "operator/NoClockEndsAnOrderThatAFeederFollows", change{"operator", "order.Said = latest.Said", ""}),
	without("CANCELLING_ENDS_ONLY_THE_SEEN", "operator/PartedCentresAgreeWhateverTheOrderOfTheirWords", change{"wire", "joined.stand(nil) {", "joined.stand(nil) && len(n.Words) != len(other.Words) {"}),
	without("KNOWN_GIVING_IS_NO_WORD", "operator/AGivingThatWasCancelledAtOneAPIIsSpentAtAnother", change{"wire", "w.Key == all[i].Key && w.Ended", "w.Key == all[i].Key && w.From == all[i].From && w.Ended"},
		change{"wire", "!beyond.Has(w.Key)", "!slices.Contains(beyond, w)"}),
	without("KNOWN_CANCELLING_IS_NO_WORD", "../systemtest/orders/ARepeatedCancellingEndsNoLaterOrder", change{"../hosting/control/standing", "d.admitCancelling(request, key, read)", "d.admitCancelling(request, d.dispatcher.KeyOf(context.Background()), read)"}),
	without("UNKNOWN_CANCELLING_IS_LOGGED", "../systemtest/orders/ACancellingEndsAnOrderThatOnlyACutOffAPIHas", change{"../hosting/control/standing", "d.spread(ctx, blank, nil)", ""}),
	without("CANCELLING_SPARES_THE_LATER", "../systemtest/orders/NoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling", change{"operator", "known.Unsaved && known.Waives() &&", "known.Unsaved &&"}),
	without("ZONES_GIVE_THE_DATE", "../systemtest/orders/NoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling", change{"../hosting/control/standing", ".Add(d.correction())", ""}),
	without("FIRST_VIEW_MENDS_DATES", "../systemtest/orders/NoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling", change{"../hosting/control/standing", "+= lack.Milliseconds()", "+= 0 * lack.Milliseconds()"}),
	without("GUESS_FOLLOWS_NO_STEP", "../systemtest/orders/AClockThatIsMendedInACutLetsNoOrderOutlastACancelling", change{"../hosting/control/standing", "if d.guessed.wall.IsZero() {", "if true {"}),
	without("REPEAT_IS_DATED", "../systemtest/orders/ARepeatAtAnotherAPIFollowsNoLaterOrderOfThatAPI", change{"zone", "first != nil && d.outdated", "false && d.outdated"}),
	without("FORGETTING_ENDS_THE_GRACE", "../systemtest/orders/ARepeatThatTheZoneHasForgottenLiftsNoNewerHold", change{"ledger", "len(since) > KeptPast", "len(since) < 0"}),
	without("LOST_LOG_OUTDATES", "../systemtest/orders/ARepeatFromBeforeALostLogLiftsNoHold", change{"zone", "return lostSince ||", "return lostSince && false ||"}),
	without("HOLD_KEEPS_THE_MODE", "NoEndRestoresReclosingUntilTheLastHoldIsReleased", recloseUnderAHold),
	without("HOLD_CALLS_THE_END_BACK", "AnOverrideIsAboutNoLaterHold", change{"zone", "c.left = cmp.Or(c.limitInForce(), c.left)", ""}),
	without("OVERRIDE_KNOWS_ITS_HOLDS", "AnOverrideIsAboutNoLaterHold", change{"zone", "tag.Placed)) > ask.Despite:", "tag.Placed)) < 0:"}),
	without("OVERRIDE_KNOWS_ITS_ORDER", "../systemtest/orders/AnOverrideThatWasTakenBackRestoresNoReclosing", change{"zone", "> max(ask.Despite, ask.Follows):", "< 0:"}),
	without("WAY_IS_JUDGED", "../systemtest/orders/AHeldFeederWaitsForAFastTripWhoseWayRecloses", change{"zone", "case from == 0 || to == from:", "case from == 0 || to == from || plan.ForFire(zone.ModeName(to)):"}),
	without("TAKING_BACK_LIFTS_NO_HOLD", "AReleaseWithNoIDLiftsAHoldOnlyIfNobodyCanHaveVisited", change{"zone", " || relay.inspection.unvisitedSince > start.After:", ":"}),
	without("READING_FOLLOWS_THE_RELEASE", "AReleaseWithNoIDWaitsForAVisitWhoseReportIsLate", change{"zone", "relay.rouse()\n\trelay.inspection = inspection{epoch: epoch, grant: relay.roused}", "relay.inspection = inspection{epoch: epoch, unvisitedSince: 1}"}),
	without("HOLD_NAMES_THE_BOOT", "AReleaseWithNoIDLiftsNoHoldByTheClockOfAnotherBoot", change{"zone", "start.Boot != relay.Boot || ", ""}),
	without("UNDATED_HOLD_MAY_HAVE_A_VISIT", "../systemtest/orders/TakingARelayBackLiftsNoHoldAfterALostLog", change{"zone", "case !dated || unreadable:", "case !dated && !d.people.have(h.Index):\nreturn ruledOut\ncase !dated || unreadable:"}),
	without("UNREAD_RELAY_MAY_HAVE_A_VISIT", "../systemtest/orders/AReleaseWithNoIDLiftsNoHoldOnARelayThatCannotBeRead", change{"zone", "case !dated || unreadable:", "case unreadable:\nreturn ruledOut\ncase !dated:"}),
	without("UNCONFIRMED_LOG_IS_HELD", "AStandbyThatMissedAHoldDoesNotVouchForOldDisks", change{"zone", "l.desk.holdUnconfirmed()", ""}),
	without("EVERY_RELAY_CONFIRMS", "AZoneThatOnlyStandbysHaveConfirmedIsHeldUntilTheirTwinsAnswer", change{"replica", "paired := id.Role() == node.RoleRelay &&", "paired := id.Role() == node.RoleRelay && id.Index() == 0 &&"}),
	without("EVERY_API_CONFIRMS", "EveryAPIConfirmsALogInPlaceOfTheMissingNodes", change{"replica", " && !slices.ContainsFunc(s.unheard, isAPI)", ""}),
	without("HOLD_OUTLASTS_ITS_LEADER", "AZoneThatOnlyStandbysHaveConfirmedIsHeldUntilTheirTwinsAnswer", change{"replica", "(len(s.lineage) > 0 && !s.heardEnough())", "(len(s.lineage) == 1 && !s.heardEnough())"}),
	without("OUTDATED_LOG_STAYS_HELD", "AnUnconfirmedLogThatHasLostAHoldIsNeverReleased", change{"replica", "return outdated || (len(s.lineage)", "return outdated && false || (len(s.lineage)"}),
	without("REPORT_IS_LOGGED", "AReportOfAClosedTieStandsUntilALaterWithdrawal", change{"zone", "s.remarked = logged.Remarked", ""}),
	without("WITHDRAWAL_IS_LOGGED", "AReportOfAClosedTieStandsUntilALaterWithdrawal", change{"zone", "s.remarked = logged.Remarked", "if logged.Reported {\ns.remarked = logged.Remarked\n}"}),
	without("OLDER_REMARK_IS_IGNORED", "AReportOfAClosedTieStandsUntilALaterWithdrawal", change{"zone", " && at > s.remarked.RemarkedAt:", ":"}),
	without("REMARK_WAITS_FOR_THE_LOG", "AReportOfAClosedTieStandsUntilALaterWithdrawal", change{"zone", "saved.Remarked == s.remarked", "saved.Name != \"\""}),
	without("HOLD_KEEPS_A_CHOICE", "../systemtest/orders/ARelayThatIsTakenBackWaitsForTheCrewsIfItWouldReclose", change{"zone", "return held && regainsReclosing", "return false && regainsReclosing"}),
	without("BRIEFING_QUOTES_ITS_GAP", "ABriefingIsAboutNoLaterGap", change{"zone", "b.unbriefed && seen > b.doubted", "b.unbriefed"}),
	without("LATE_BRIEFING_MAKES_A_LAST_CALL", "../systemtest/orders/ALateBriefingLetsNoEndOvertakeTheNextOrder", change{"zone", "tt.briefing.isRecent(m))", "true)"}),
	without("ONLY_BEGIN_PASSES_LOST_LOG", "../systemtest/orders/OnlyBeginPassesLostLogWhileTheModeIsUnknown", change{"zone", "passed := byBegin && ", "passed := "}),
	without("RELEASE_FOLLOWS_THE_ORDERS", "NoEndRestoresReclosingUntilTheLastHoldIsReleased", change{"zone", "d.modes.follow(d.modes.standing)", ""}),
	without("ISLAND_KEEPS_ITS_ENDS", "../systemtest/orders/AHoldCallsBackOnlyAnOrderThatRanOutDuringTheIsland", change{"zone", "c.limitPutOff(), ", ""}),
	without("EARLIER_END_STAYS", "AHoldBringsBackNoFastTripThatTheFeederHasLeft", change{"zone", "l.modes.crews.forgetLeft()", ""}),
	without("OWED_GOES_TOGETHER", "ACancellingAndWhatReplacesItAreTakenTogether", change{"zone", "tt.takeOwed(ask.Owed)", "tt.takeOwed(nil)"}),
	without("GAP_PUTS_OFF_THE_END", "AZoneThatHadNoMajorityEndsNoOrderUntilItIsBriefed", change{"zone", "b.unbriefed = true", "b.unbriefed = false"}),
	without("GAP_IS_LOGGED", "AZoneThatHadNoMajorityEndsNoOrderUntilItIsBriefed", change{"zone", "b.unbriefed = saved.Unbriefed", ""}),
	without("BRIEF_LEADER_HIDES_NO_GAP", "ALeaderWhoseEpochsAreLostHidesNoTimeWithoutOne", change{"replica", "if madeAnEpoch && ", "if madeAnEpoch || "}),
	without("BRIEF_LEADER_HIDES_NO_GAP", "ARunOfLeadersThatCertifyNothingIsATimeWithoutOne", change{"replica", "&& followedACommit {", "&& (followedACommit || true) {"}),
	without("VOTERS_DATE_THE_GAP", "AShortTimeWithNoLeaderPutsOffNoEndWhoeverWins", change{"replica", "r.detector.leader.hearOf(from, body.Led)", ""}),
	without("WITNESS_WAIT_IS_NO_GAP", "../systemtest/orders/AnOrderEndsThoughTheAPIsAreLostAsMostAgentsRestart", change{"replica", "led + min(witnessWait,", "led + min(0,"}),
	without("NODES_ARE_WARNED", "../systemtest/orders/AZoneThatHadNoLeaderEndsNoFastTripUntilItKnowsWhatItMissed", change{"relay", "if !word.Warned {", "if true {"}),
	without("WITNESS_PREDATES_THE_GAP", "../systemtest/orders/NodesThatHaveForgottenAWarningLetNoOrderEnd", change{"zone", "case word.Since.Before(resumed):", "case !word.Warned:"}),
	without("OUTAGE_WAITS_FOR_AN_API", "../systemtest/orders/AnOutageThatNoWarningGotThroughLetsNoOrderEnd", change{"zone", "return harmless && ", "return "}),
	without("FIRST_GAP_COUNTS", "../systemtest/orders/NodesThatHaveForgottenAWarningLetNoOrderEnd", change{"zone", "if !b.unbriefed {", "if true {"}),
	without("END_MAKES_A_LAST_CALL", "../systemtest/orders/AWarningPutsOffTheEndInAZoneThatKeptItsLeader", change{"zone", "case b.mayLackAnOrder(day):", "case false:"}),
	without("ANSWER_OUTWAITS_A_BRIEF_CUT", "../systemtest/orders/ACutOfUnderASecondLetsNoEndOvertakeTheNextOrder", change{"../hosting/control/standing", "noticedCut = picture.StaleAfter + warningWait", "noticedCut = 0"}),
	without("END_MAKES_ROOM_FIRST", "../systemtest/orders/AFullLogTakesTheNextOrderAsOneRunsOut", change{"../hosting/control/standing", "cancels || order.Briefs != 0 ||", "cancels ||"}),
	without("LOST_LOG_PUTS_OFF_CANCELLINGS", "UnderLostLogOnlyAPersonCancels", change{"zone", "if tt.desk.book.PutsOff(order) {", "if false {"}),
	without("FOUND_MODE_STAYS", "AModeThatNoOrderExplainsStays", change{"zone", "if !explained {", "if !explained && false {"}),
}
