package planted_test

// Changes to protocol/agent and protocol/zone.
var (
	originUnlogged      = change{"zone", "origin := l.people.origin(now)", "origin := ledger.Origin{}"}
	trustLapsing        = change{"zone", "s.promised >= now+si.leases.horizon", "s.promised >= now"}
	renewUnconfirmed    = change{"zone", "confirmed := t.replica.Confirmed()", "confirmed := node.Never"}
	moveWithoutStamp    = change{"zone", " || !relay.Usable.Set && relay.report.Epoch == 0", ""}
	permitWithoutStamp  = change{"zone", " || !s.Usable.Set {\n\t\treturn", " {\n\t\treturn"}
	leaseWithoutPass    = change{"zone", "logged := relay.pass != 0 && relay.pass == le.desk.pass(r)", "logged := true"}
	resumeAsClosed      = change{"zone", "if m.Phase == node.Closed {", "if true {"}
	changeUnderLeases   = change{"zone", "return ended && (!halts", "return (!halts"}
	moveUnlocked        = change{"zone", " && (mo.switches.locked || !mo.zone.Modes[goal-1].Isolated)", ""}
	permitWhileOpen     = change{"zone", " && sw.modes.phase == node.Closed && s.wants()", " && s.wants()"}
	leaveUnderPermit    = change{"zone", "if !mo.switches.away {", "if true {"}
	revokeUnanswered    = change{"zone", "s.standing.Answered <= s.awayAt || ", ""}
	emptyIsNormal       = change{"zone", "m.Unknown = m.Unknown && Modal(mo.zone)", "m.Unknown = false"}
	shiftAnyBoot        = change{"zone", "inService && relay.report.Epoch != 0", "inService"}
	shiftWithoutStamp   = change{"zone", "return mo.leases.bootedInTime(r) && !relay.report.Unsure", "return !relay.report.Unsure"}
	reportOfAnyTerm     = change{"zone/leases.go", " || report.Term != le.term", ""}
	releaseAnyChoice    = change{"zone", " && p.chosenBy <= givenAfter(m, ask) {", " {"}
	releaseStands       = change{"zone", " || report.Local && report.Choices != release.Choices) {", ") {"}
	choiceUnlogged      = change{"zone", "pe.at[r].recall(group)", "pe.at[r].recall(min(group, plan.Inactive))"}
	forgetOpenChange    = change{"zone", "mo.phased = now\n\tplace, listed", "if m.Phase != node.Closed {\nm = node.Modes{Ordered: m.Ordered}\n}\nplace, listed"}
	closeEarly          = change{"zone", " && len(mo.awaited()) == 0:", ":"}
	leaseInChange       = change{"zone", "inNormal := le.modes.change == nil && ", "inNormal := "}
	permitUnlogged      = change{"zone", "has(saved) && has(flying) && ", "saved.Serves == s.ID && "}
	flightUnseen        = change{"zone", "flying = &sw.log.flight.Modes", "flying = next"}
	homeWhileLocked     = change{"zone", "!outward || !sw.isolates(s)", "outward || true"}
	awayWithoutStamp    = change{"zone", "p.Away = s.Usable.Set && ", "p.Away = "}
	resumeWithoutPermit = change{"zone", "sw.away = slices.Contains(g.Positions, plan.Away) //", "sw.away = false //"}
	switchUnheard       = change{"zone", " || !g.Normal() {", " {"}
	tieUnheard          = change{"zone", "if !mo.switches.movesFor(s.ID) || ", "if "}
	outUnlogged         = change{"zone", " && mo.log.saved.Modes.Out == mo.out\n", "\n"}
	returnUnset         = change{"zone", "report.Group == mo.place(r) && report.Answered", "report.Answered"}
	returnUnanswered    = change{"zone", " && report.Answered >= relay.moved", ""}
	returnInChange      = change{"zone", " && hasAPlace && mo.next()", " && (true || hasAPlace) && mo.next()"}
	leaseWithOneOut     = change{"zone", " && le.modes.out == 0", ""}
	beginWithoutBypass  = change{"agent", "Out: order.Out, ", ""}
	grantHidesBypass    = change{"zone", "Out: le.log.saved.Modes.Out, ", ""}
	ignoreDoubt         = change{"zone", "mo.doubted = mo.doubt()\n\t\tif mo.doubted == 0", "if true"}
	believeMemory       = change{"zone", "mo.doubted = mo.doubt()\n\t\tif mo.doubted == 0 {", "if id := mo.doubt(); id != 0 {\nmo.out, mo.doubted = id, 0\n} else {"}
	// leaveUnheard is safe alone. It takes away a second guard, which hides the loss of a logged permit.
	leaveUnheard = change{"zone", "s.standing.Position = logged.Course, logged.Course, logged.Position\n\t\ts.standing.Asking = logged.Served && ", "_ = logged.Course, logged.Course, logged.Position\ns.standing.Asking = false && "}
)

var agentBugs = []bug{
	planting("new-leader-believes-an-old-memory", "Convergence", originUnlogged),
	planting("leader-without-the-field-stays", "Convergence", change{"agent", "c.Fit = a.fitFollowers(now)", ""}),
	planting("count-on-a-slow-site-again", "Convergence", change{"zone", "return s.steadiness.follow(now, lapsed && (!said || s.steadiness.down) || slow, si.alarm) || lapsed", "return lapsed || said && slow"},
		change{"zone", "max(2*si.leases.relayTrip, 2*si.link.RoundTrip(s.ID), s.lag-promiseReserve/2)", "2 * si.leases.relayTrip"}),
	planting("trust-a-lapsing-promise", "P1", trustLapsing),
	planting("restarted-site-is-a-duplicate", "Convergence", change{"zone", "(m.Boot != status.Boot || report.Seq > status.Seq)", "report.Seq > status.Seq"}),
	planting("renew-without-a-majority", "P[134]", renewUnconfirmed),
	planting("ahead-of-the-rule", "P1", change{"zone", "le.move(now, r, c.Groups[r])", "(offer{group: c.Groups[r], lease: le.zone.Relays[r].Lease})"}),
	planting("move-a-new-boot-without-a-stamp", "P[13]", moveWithoutStamp),
	planting("believe-any-alert", "P2", change{"zone", "o.Boot == status.Boot && o.Seq > status.Seq", "o.Seq > 0"}),
	planting("permit-without-a-stamp", "P1", permitWithoutStamp),
	planting("older-epoch-to-a-relay-ahead", "P3", change{"zone", " && !relay.ahead\n", "\n"}),
	planting("lease-on-in-local-control", "Invariants", change{"zone", "le.modes.goal() == 0 && !le.people.anyLocal()", "le.modes.goal() == 0"}),
	planting("release-a-later-choice", "Invariants", releaseAnyChoice),
	planting("release-stands-for-the-next-person", "Invariants", releaseStands),
	planting("forget-a-logged-choice", "Invariants", choiceUnlogged),
	planting("lease-without-a-pass", "Invariants", leaseWithoutPass),
	planting("report-from-an-earlier-term", "P1|Invariants", reportOfAnyTerm),
	planting("new-leader-takes-a-change-as-closed", "P1", resumeAsClosed),
	planting("change-mode-under-leases", "P1", changeUnderLeases),
	planting("lease-in-a-change", "P1", leaseInChange,
		change{"zone", "if !(pins{le}).onLadder(r) || le.people.have(r) || target", "if le.people.have(r) || target"},
		change{"zone", " || !(pins{le}).onLadder(r) || le.modes.unknown()", " || le.modes.unknown()"},
		change{"zone", "if le.modes.in != 0 {\n\t\tfor r := range entry.Groups {\n\t\t\tentry.Groups[r] = le.modes.named(r)", "if le.modes.in != 0 {\nfor r := range entry.Groups {\nif entry.Groups[r] = le.modes.named(r); le.leasing() && entry.Groups[r] == le.zone.Relays[r].Default() {\nentry.Groups[r] = max(1, entry.Groups[r]-1)\n}"}),
	planting("move-with-the-switch-at-home", "P1", moveUnlocked),
	planting("permit-before-the-last-move", "P1", permitWhileOpen),
	planting("leave-under-a-permit", "P1|Invariants", leaveUnderPermit),
	planting("revoke-without-an-answer", "P1|Invariants", revokeUnanswered),
	planting("empty-log-is-normal", "P1", emptyIsNormal),
	planting("forget-an-open-change", "P1|Convergence", forgetOpenChange),
	planting("close-before-the-last-move", "P1", closeEarly),
	planting("lease-on-after-an-order", "P1|Convergence", change{"zone", " && le.modes.goal() == 0 && ", " && "}, neverPinASlowLease),
	planting("permit-before-it-is-logged", "P1|Invariants", permitUnlogged, leaveUnheard),
	planting("permit-against-the-epoch-in-flight", "P1|Invariants", flightUnseen),
	planting("home-before-the-relays", "P1", homeWhileLocked),
	planting("switch-permit-without-a-stamp", "P1|Invariants", awayWithoutStamp),
	planting("resume-without-the-permit", "P1|Invariants", resumeWithoutPermit, leaveUnheard),
	planting("resume-with-a-switch-unheard", "P1|Invariants", switchUnheard, change{"zone/discover.go", " || mo.people.anyLocal() {", " {"}),
	planting("lease-with-a-tie-unheard", "P1|Invariants", tieUnheard),
	planting("go-on-before-the-bypass-is-logged", "P1", outUnlogged, change{"zone", "\t\tmo.out = id\n", "\t\tif mo.out = id; mo.change != nil {\nmo.change = mo.newChange(mo.in).Knowing(mo.change, b.Relay)\n}\n"}),
	planting("bypass-any-relay", "P1", change{"zone", "if by.zone.MayBypass(r, by.modes.changing()...) ||", "if by.modes.phase != node.Closed ||"}),
	planting("bypass-any-relay-at-rest", "P1", change{"zone", "atRest && SparesAtRest(by.zone, by.modes.in, r)", "atRest"}),
	planting("enter-any-mode-with-a-relay-out", "P1", change{"zone", "return by.modes.out == 0 || mode > 0 &&", "return true || mode > 0 &&"}),
	planting("lease-with-a-relay-out", "Invariants", leaseWithOneOut),
	planting("return-before-it-is-set", "P1", returnUnset),
	planting("return-without-an-answer", "P1", returnUnanswered, change{"zone", " || relay.lost || report.Answered < mo.words[r].askedBack", ""}),
	planting("return-in-mid-change", "P1", returnInChange),
	planting("begin-without-the-bypass", "P1|Invariants", beginWithoutBypass),
	planting("grants-hide-the-bypass", "P1|Invariants", grantHidesBypass),
	planting("find-the-mode-in-doubt", "P1|Invariants", ignoreDoubt),
	planting("believe-a-remembered-bypass", "P1", believeMemory),
	planting("bypass-in-any-unknown-mode", "P1", change{"zone", "case mo.unknown() && !mo.bypasses.declarable(now, id):", "case false:"}),
	planting("close-on-a-held-feeder", "Invariants", holdSparesTheServed...),
	planting("answer-a-hold-before-its-switch", "Invariants", change{"zone", "m.Away) && s.standing.Answered <= s.awayAt", "m.Away) && len(sw.desk.holds) == 0"}),
	planting("lease-under-a-hold", "Invariants", change{"zone", "return d.held(wire.WholeZone, 0) || d.held(wire.OneRelay, r)", "return d.held(wire.OneRelay, r)"}),
	planting("serve-a-tie-under-an-island", "Invariants",
		change{"zone", "\t\t\treturn node.Islanded\n", ""}),
	planting("begin-in-normal", "Invariants", change{"agent", "Stated: order.Stated && ", "Stated: "}),
	planting("shift-a-boot-without-an-epoch", "P[13]", shiftAnyBoot),
	planting("defer-without-end", "P4|Convergence", change{"pace", "d.from + min(longest, spare/2)", "d.from + max(longest, time.Hour)"}),
	planting("shift-without-a-stamp", "P[13]", shiftWithoutStamp),
}

var agentRules = []rule{
	// No safety rests on who leads, so only tests hold the rules of going home.
	without("HOME_ONCE_CALM", "NoLeaderGoesHomeInMidChange", change{"agent", "a.leader.Term()) && canSpareLeader(a):", "a.leader.Term()):"}),
	without("HOME_WHILE_STILL_CALM", "NoLeaderGoesHomeIfAChangeBeginsDuringItsCanvass", change{"agent", "c.home != 0 && canSpareLeader(a) {", "c.home != 0 {"}),
	without("HOME_ONLY_IF_QUICK", "NoLeaderGoesHomeWhileAnElectionWouldTakeLong", change{"agent", "RoundTrip() <= longestHomingTrip", "RoundTrip() >= 0"}),
	without("THE_FIELD_OUTWEIGHS_THE_TRIP", "ALeaderThatMissesTheFieldMakesWayThoughAnElectionTakesLong",
		change{"agent", "c.Fit = a.fitFollowers(now)", "if a.replica.RoundTrip() <= longestHomingTrip { c.Fit = a.fitFollowers(now) }"}),
	without("HOME_DOES_AS_WELL", "NoLeaderGoesHomeToAnAgentThatMissesTheField", change{"agent", "< own[kind]-homingSlack {", "< -own[kind] {"},
		change{"agent", " && result.Unreached <= leaders.Unreached", ""}),
	without("HOME_KEEPS_UP", "NoLeaderGoesHomeToAnAgentThatLacksTheLog", change{"replica", "return stored && !r.log.isOut", "return (stored || true) && !r.log.isOut"}),
	without("HOME_HAS_RUN_A_WHILE", "NoLeaderGoesHomeToAnAgentThatKeepsRestarting", change{"agent", "if m.NewBoot && m.From == h.heir {", "if false {"}),
	without("HOMING_BACKS_OFF", "AgentsThatEachPreferTheOtherHandOverEverLessOften", change{"agent", "min(2*t.wait(now), ", "min(t.wait(now), "}),

	without("ORIGIN_IN_LOG", "AnOldMemoryInventsNoPersonInAChangeThatWaitsForItsNode", originUnlogged),
	without("ACCOUNT_FROM_LAST_STEP", "AnOldMemoryInventsNoPersonInAChangeThatIsTurnedRound", change{"zone", "\t\tle.people.noteLeaving(r, o.epoch)\n", ""}),
	without("NEWEST_REPORT", "AnOvertakenReportIsNotBelieved", change{"zone/leases.go", " || !m.Newest", ""}),
	without("CONFIRM_STAMPS", "ALeaderWithoutAMajorityGrantsARestartedRelayNothing", renewUnconfirmed),
	without("FIRST_GRANT_NEEDS_STAMP", "ALeaderWithoutAMajorityGrantsARestartedRelayNothing", moveWithoutStamp),
	without("COUNT_PERMIT", "zone/APermitCountsFromWhenItIsSent", change{"zone", "return max(s.report.Cap, s.permit)", "return s.report.Cap"}),
	without("PROMISE_HORIZON", "zone/APromiseCountsOnlyIfItOutlastsANewLease", trustLapsing),
	without("PERMIT_NEEDS_STAMP", "ALeaderWithoutAMajorityPermitsARestartedSiteNothing", permitWithoutStamp),
	without("NEEDS_PASS", "ARelayWithAnotherPassIsNotLeased", leaseWithoutPass),
	without("RELEASE_AFTER_CHOICE", "zone/AReleaseIsNotAboutALaterChoice", releaseAnyChoice),
	without("CHOICE_ENDS_RELEASE", "zone/TheNextChoiceEndsARelease", releaseStands),
	without("LOG_CHOICE", "zone/APersonsGroupOutlastsBothNodeAndLeader", choiceUnlogged),
	without("OWN_IS_A_LEADERS_WORD", "AnIdleVisitToARestartedNodeEndsNoEarlierChoice", change{"relay", "r.Own = n.state.own", "r.Own = r.Group"}),
	without("ANSWER_IN_TERM", "zone/AReportCountsOnlyInItsOwnTerm", reportOfAnyTerm),
	without("LEASES_END_FIRST", "zone/AChangeOpensOnceEveryLeaseHasEnded", changeUnderLeases),
	without("LEASES_END_FIRST", "zone/ARelayReturnsOnlyOnceEveryLeaseHasEnded", change{"zone", " || (mo.in == 0 || mo.bypasses.lacks()) && !mo.leases.ended(now)", ""}),
	without("NO_LEASE_IN_CHANGE", "zone/NoLeaseBeginsInAChange", leaseInChange),
	without("OPEN_IN_LOG", "AChangeThatIsOpenOutlivesItsLeader", forgetOpenChange),
	without("CLOSE_WHEN_ARRIVED", "zone/AChangeClosesOnceEveryRelayHasArrived", closeEarly),
	without("OPEN_CHANGE_UNKNOWN", "zone/ANewLeaderTakesARelayOfAnOpenChangeToBeAnywhere", resumeAsClosed),
	without("DEFERRAL_FITS_LEASE", "zone/ALeaseThatNeedsItsSpareTimeAllowsNoDeferral", change{"zone", "planned.Leased() && (pins{l.leases}).onLadder(r) && !pinned {", "false && !pinned {"}),
	without("DEFERRAL_FROM_LAST_WORD", "ANewLeaderAsksIdleRelaysLaterButTheyLearnItsEpochInTime", change{"zone", "l.deferral.begin(lastWord, ", "l.deferral.begin(min(lastWord, 1)*now, "}),
	without("DEFERRAL_AFTER_SETTLED", "ALeaderThatFollowsAShortTermDefersNothing", change{"replica", "if !p.settled() {", "if false {"}),
	without("EPOCH_SHOWS_A_STAMP", "zone/AMoveBetweenDefaultsNeedsAStamp", shiftAnyBoot),
	without("MOVE_NEEDS_STAMP", "zone/AMoveBetweenDefaultsNeedsAStamp", shiftWithoutStamp),
	without("LOCKED_FIRST", "zone/NoRelayMovesUntilTheSwitchIsLockedOut", moveUnlocked),
	without("AWAY_WHEN_CLOSED", "zone/AChangeClosesOnceEveryRelayHasArrived", permitWhileOpen),
	without("AWAY_IN_LOG", "zone/APermitIsSentOnlyOnceItIsLogged", permitUnlogged),
	without("AWAY_IN_LOG", "zone/NoPermitIsSentThatTheEpochInFlightTakesAway", flightUnseen),
	without("REVOKED_FIRST", "zone/AModeIsLeftOnlyOnTheAnswerToTheRevocation", leaveUnderPermit),
	without("ANSWER_TO_REVOCATION", "zone/AModeIsLeftOnlyOnTheAnswerToTheRevocation", revokeUnanswered),
	without("HOME_WHEN_UNLOCKED", "zone/ASwitchClosesHomeOnlyOnceTheRelaysAreBack", homeWhileLocked),
	without("HOME_WHEN_UNLOCKED", "zone/AZoneFoundInTheModeOfAnOpenSwitchKeepsItFromClosingHome", change{"zone", "sw.serves, sw.locked = node.Site(planned.Switch), planned.Isolated", ""}),
	without("SWITCH_NEEDS_STAMP", "zone/ASwitchsPermitsNeedAStamp", awayWithoutStamp),
	without("EMPTY_LOG_IS_UNKNOWN", "zone/AnEmptyLogIsNotTakenForNormal", emptyIsNormal),
	without("RESUME_WITH_PERMIT", "zone/AZoneFoundInASwitchsModeAssumesItsPermit", resumeWithoutPermit),
	without("SWITCH_HEARD_FIRST", "zone/AZoneFoundOffNormalWaitsForEverySwitch", switchUnheard),
	without("SWITCH_HEARD_FIRST", "zone/AZoneFoundInNormalWaitsForASwitchThatNeedsNoMove", tieUnheard),
	without("OUT_IN_LOG", "zone/AChangeGoesOnWithoutARelayOnceThatIsLogged", outUnlogged),
	without("SET_BEFORE_RETURN", "zone/ARelayIsSetBeforeItReturns", returnUnset),
	without("ANSWER_TO_SETTING", "zone/ARelayReturnsOnlyOnTheAnswerToItsLastMove", returnUnanswered),
	without("RETURN_WHEN_CLOSED", "zone/ARelayReturnsOnlyOnceNoChangeIsOpen", returnInChange),
	without("UNKNOWN_KEEPS_BYPASS", "zone/ANewLogLetsNoBypassOffUntilItsZoneIsAtRest", change{"zone", "case !b.Out && mo.unknown():", "case false:"}),
	without("OPEN_KEEPS_BYPASS", "zone/ANewLogLetsNoBypassOffUntilItsZoneIsAtRest", change{"zone", "return mo.phase == node.Closed //", "return true //"}),
	without("OUT_RULES_OUT", "zone/WithARelayOutAZoneLeasesNothingAndEntersOnlyModesThatSpareIt", leaseWithOneOut),
	without("BEGIN_WITH_BYPASS", "agent/ABeginningHasTheRelayThatItsOperatorNames", beginWithoutBypass),
	without("GRANTS_NAME_OUT", "zone/EveryGrantSaysWhichRelayIsOut", grantHidesBypass),
	without("WAIT_IN_DOUBT", "zone/ABypassThatIsRememberedKeepsTheModeUnknown", ignoreDoubt),
	without("MEMORY_ONLY_DOUBTS", "zone/OnlyAnOperatorSaysWhetherARememberedRelayIsOut", believeMemory),
	without("ONE_AT_A_TIME", "zone/ReleasedRelaysMoveOneAtATime", change{"zone", "if pe.movingBeside(r) != switching.Nobody && ", "if false && "}),
	without("RELEASE_IN_LOG", "zone/AReleaseActsOnlyOnceItIsLogged", change{"zone", " && slices.Contains(pe.log.saved.Released, *pe.at[r].release)", " && !slices.Contains([]int{}, r)"}),
	without("RELEASE_IN_LOG", "AReleaseWaitsForTheRelayAheadUnderAnyLeader", change{"zone", "range pe.log.saved.Released {", "range pe.log.saved.Released[:0] {"}),
	without("HOLD_REVOKES", "ATieDoesNotCloseOverARelayInLocalControl", change{"zone", " && !sw.people.anyLocal() && !sw.ways.doubts(sw.modes.goal())", " && !sw.ways.doubts(sw.modes.goal())"}),
	without("RELEASE_NAMES_BOOT", "zone/ARestartOfItsNodeEndsARelease", change{"zone", "m.Boot != release.Boot || ", ""}),
	without("RELEASE_AFTER_HAND_BACK", "AReleaseInLocalControlNeverActs", change{"zone", " && !relay.report.InControl\n", "\n"}),
	without("STAY_UNLESS_STATED", "BeginningWithNoModeKeepsFastTrip", change{"agent", "Stated: order.Stated && ", "Stated: "}),
	without("STATEMENT_LAPSES", "zone/AStatedModeThatCannotBeReachedLapses", change{"zone", "mo.ordered, mo.certainty = 0, unstated //", "//"}),
	without("HOLD_REVOKES", "AHoldRevokesAPermitAndReversesItsChange", holdSparesTheServed...),
	without("HOLD_STOPS_RECLOSING", "zone/AHoldTakesThePermitOfATieThatHasClosed", change{"zone", "awayLogged && s.wants() && sw.stops(s) == 0", "awayLogged && s.wants() && (sw.stops(s) == 0 || s.standing.Position == plan.Away)"}),
	without("HOLD_WAITS", "AHoldIsNotInForceUntilItsSwitchHasAnswered", change{"zone", "m.Away) && s.standing.Answered <= s.awayAt", "m.Away) && len(sw.desk.holds) == 0"}),
	without("OPEN_BARS", "ASwitchThatIsDeclinedWhileOpenKeepsItsLineOpen", change{"zone", "s.cut != node.Follows", "s.cut == node.LockedOut"}),
	without("UNRECALLED_IS_UNHEARD", "zone/ARollWaitsForANodeThatHasYetToRecallItsState", change{"zone", "other.standing.State == node.Unrecalled", "other.standing.State > node.Unrecalled"}),
	without("OPEN_BARS", "SwitchesInAnyOrder", change{"zone", "s.cut != node.Follows", "s.cut == node.LockedOut"}),
	without("CALL_RELAYS", "AWithdrawnTieAsksItsRelaysBeforeItOpens", change{"zone", "relay.report.Answered < number", "relay.report.Answered < min(1, number)"}),
	without("MAJORITY_SINCE_CALL", "zone/ARollWaitsForAMajority", change{"zone", " || s.Usable.Arrived < s.calledAt", ""}),
	without("UNKNOWN_OBSTRUCTS", "AWithdrawnTieStaysClosedWhateverKeepsItsRelaysFromGoingBack", change{"zone", " || unknown && (sw.isolates(s) || p.Barred)", ""}),
}
