package planted_test

// Changes to standing orders.
var (
	plainIsTaken          = change{"zone", "if !d.modes.unknown() && Opposes(", "if false && Opposes("}
	plainWins             = change{"zone", "mo.plain = mode\n\tmo.follow(mo.standing)", "mo.plain, mo.ordered = mode, mode"}
	forgetThePlainOrder   = change{"zone", "mo.standing = standing", "if mo.standing = standing; len(standing) > 0 {\nmo.plain = 0\n}"}
	orderEndsASwitch      = change{"zone", "if mo.switches.serving() {\n\t\treturn mo.zone.FirstGoal(", "if mo.switches.serving() && len(mo.standing) == 0 {\n\t\treturn mo.zone.FirstGoal("}
	leaveUnderASwitch     = change{"zone", "if !mo.switches.away {\n", "if !mo.switches.away || len(mo.standing) > 0 {\n"}
	refuseOnATie          = change{"zone", "if ask.Standing != nil {", "if ask.Standing != nil && (tt.modes.switches.serves == 0 || ask.Standing.Lifted != 0) {"}
	endByAnyClock         = change{"zone", "day = tt.cfg.Calendar()", "day = tt.cfg.Calendar()\nday.Sure = day.Latest"}
	startOnlyIfSure       = change{"zone", "startsBy = day.Latest", "startsBy = day.Sure"}
	endUnderAHold         = change{"zone", "tt.desk.anyRelayHeld() && tt.zone.LimitsReclosing(order.Mode)", "false"}
	dropAnEarlyCancelling = change{"ledger", "case stale:", "case stale || order.Lifted != 0 && !found:"}
	successorKeepsNoTime  = change{"zone", "timetable{", "timetable{ordersDue: node.Never, "}
	unstart               = change{"zone", "case over && tt.clockMayEnd(order, complete):", "case order.Started != 0 && !tt.hasCome(now, order.From, day.Latest) && order.From != 0:\norder.Started = 0\ntt.desk.write(order)\ncase over && tt.clockMayEnd(order, complete):"}
)

var standingBugs = []bug{
	planting("normal-ends-a-standing-order", "Invariants", plainIsTaken, plainWins),
	planting("standing-order-ends-a-switch", "P1", orderEndsASwitch, leaveUnderASwitch),
	planting("standing-order-lost-on-a-tie", "Invariants", refuseOnATie),
	planting("any-clock-ends-an-order", "Invariants", endByAnyClock),
	planting("doubt-keeps-an-order-waiting", "Invariants", startOnlyIfSure),
	planting("order-ends-under-a-hold", "Invariants", endUnderAHold),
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
	without("HOLD_PUTS_OFF_THE_END", "AHoldPutsOffATimedEnd", endUnderAHold),
	without("HOLD_CALLS_THE_END_BACK", "AHoldCallsBackATimedEndThatHasStalled", change{"zone", "\ttt.callBack()\n", ""}),
	without("END_IS_NOT_PASSED_ON", "operator/ATimedEndIsNotPassedOn", change{"operator", "if k.Lapsed {\n\t\tk.Lifted, k.Lapsed = 0, false", "if note.Lapsed {\nk.Lifted, k.Lapsed = 1, false"}),
	without("CANCELLING_IS_KEPT", "AnOrderThatComesAfterItsCancellingIsSpent", dropAnEarlyCancelling),
	without("REPEAT_OUTDATES_CANCELLING", "ACancellingEndsNoLaterRepeat", change{"wire", "joined.stand(nil) {", "false {"}),
	without("LOGS_PASS_IT_ON", "operator/AnyNodePassesOnWhatALogHas", change{"operator", "return outcome == wire.Taken && ", "return k.Unsaved && outcome == wire.Taken && "}),
	without("ORDER_IS_CARRIED", "ANewLogKeepsAStandingOrder", change{"ledger", "if n.Lasts() && !found {", "if n.Stands() && !found {"}),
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
	without("KNOWN_CANCELLING_IS_NO_WORD", "../hosting/api/ARepeatedCancellingEndsNoLaterOrder", change{"../hosting/control", "d.admitCancelling(request, d.keyOf(ctx), read)", "d.admitCancelling(request, d.keyOf(context.Background()), read)"}),
	without("UNKNOWN_CANCELLING_IS_LOGGED", "../hosting/api/ACancellingEndsAnOrderThatOnlyACutOffAPIHas", change{"../hosting/control", "d.spread(ctx, blank, nil)", ""}),
	without("CANCELLING_SPARES_THE_LATER", "../hosting/api/NoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling", change{"operator", "known.Unsaved && known.Waives() &&", "known.Unsaved &&"}),
	without("ZONES_GIVE_THE_DATE", "../hosting/api/NoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling", change{"../hosting/control", ".Add(d.correction())", ""}),
	without("FIRST_VIEW_MENDS_DATES", "../hosting/api/NoClockOfAnAPISaysWhetherAnOrderOutlastsACancelling", change{"../hosting/control", "+= lack.Milliseconds()", "+= 0 * lack.Milliseconds()"}),
	without("GUESS_FOLLOWS_NO_STEP", "../hosting/api/AClockThatIsMendedInACutLetsNoOrderOutlastACancelling", change{"../hosting/control", "if d.guessed.wall.IsZero() {", "if true {"}),
	without("REPEAT_IS_DATED", "../hosting/api/ARepeatAtAnotherAPIFollowsNoLaterOrderOfThatAPI", change{"zone", "first != nil && d.outdated", "false && d.outdated"}),
	without("FORGETTING_ENDS_THE_GRACE", "../hosting/api/ARepeatThatTheZoneHasForgottenLiftsNoNewerHold", change{"ledger", "len(since) > KeptPast", "len(since) < 0"}),
	without("LOST_LOG_OUTDATES", "../hosting/api/ARepeatFromBeforeALostLogLiftsNoHold", change{"zone", "return lostSince ||", "return lostSince && false ||"}),
	without("EVERY_END_IS_LOOKED_AT", "AHoldCallsBackTheOrderThatWonThoughAnotherEndedLast", change{"zone", "lapsed = append(lapsed, n)", "return append(lapsed, n)"}, change{"zone", "i < 0 && limits(tt.modes.ordered)", "i < 0"}),
	without("ISLAND_KEEPS_ITS_ENDS", "../hosting/api/AHoldCallsBackOnlyAnOrderThatRanOutDuringTheIsland", change{"zone", " && diverted == 0", ""}),
	without("EARLIER_END_STAYS", "../hosting/api/AHoldCallsBackOnlyAnOrderThatRanOutDuringTheIsland", change{"zone", "Since(diverted - 1)", "Since(0)"}),
	without("OWED_GOES_TOGETHER", "ACancellingAndWhatReplacesItAreTakenTogether", change{"zone", "tt.takeOwed(ask.Owed)", "tt.takeOwed(nil)"}),
	without("GAP_PUTS_OFF_THE_END", "AZoneThatHadNoMajorityEndsNoOrderUntilItIsBriefed", change{"zone", "b.unbriefed = true", "b.unbriefed = false"}),
	without("GAP_IS_LOGGED", "AZoneThatHadNoMajorityEndsNoOrderUntilItIsBriefed", change{"zone", "b.unbriefed = saved.Unbriefed", ""}),
	without("NODES_ARE_WARNED", "../hosting/api/AZoneThatHadNoLeaderEndsNoFastTripUntilItKnowsWhatItMissed", change{"relay", "if !word.Warned {", "if true {"}),
	without("WITNESS_PREDATES_THE_GAP", "../hosting/api/NodesThatHaveForgottenAWarningLetNoOrderEnd", change{"zone", "case word.Since.Before(resumed):", "case !word.Warned:"}),
	without("OUTAGE_WAITS_FOR_AN_API", "../hosting/api/AnOutageThatNoWarningGotThroughLetsNoOrderEnd", change{"zone", "return harmless && ", "return "}),
	without("FIRST_GAP_COUNTS", "../hosting/api/NodesThatHaveForgottenAWarningLetNoOrderEnd", change{"zone", "if !b.unbriefed {", "if true {"}),
	without("END_MAKES_A_LAST_CALL", "../hosting/api/AWarningPutsOffTheEndInAZoneThatKeptItsLeader", change{"zone", "case b.mayLackAnOrder(day):", "case false:"}),
	without("ANSWER_OUTWAITS_A_BRIEF_CUT", "../hosting/api/ACutOfUnderASecondLetsNoEndOvertakeTheNextOrder", change{"../hosting/control", "noticedCut = staleAfter + warningWait", "noticedCut = 0"}),
	without("END_MAKES_ROOM_FIRST", "../hosting/api/AFullLogTakesTheNextOrderAsOneRunsOut", change{"../hosting/control", "cancels || order.Briefs ||", "cancels ||"}),
	without("LOST_LOG_PUTS_OFF_CANCELLINGS", "UnderLostLogOnlyAPersonCancels", change{"zone", "if tt.desk.book.PutsOff(order) {", "if false {"}),
	without("FOUND_MODE_STAYS", "AModeThatNoOrderExplainsStays", change{"zone", "if !explained {", "if !explained && false {"}),
}
