package planted_test

// Changes to protocol/site.
var forgetHeldClosing = change{"switchgear", "\t\tif a.Unfenced {", "if false {"}

var (
	promiseAbstaining  = change{"site", " || now < s.abstention.until", ""}
	trustOldAbstention = change{"site", " && now < node.Time(memory.Get(abstainFact))", ""}
	restartUnbound     = change{"site", "p.deadline = now + plan.Promise", "p.deadline = now"}
	honourVoidPermit   = change{"site", "g.WishNumber == s.wishNumber && g.Permit", "g.Permit"}
	oneZonePermits     = change{"site", "limit = min(limit, p.cap)", "limit = min(limit, s.zones[0].cap)"}
	tieForgetsPermit   = change{"site", "p.cap = r.Level //", "p.cap = 0 //"}
	tieSeemsOpen       = change{"site", "doubtful: spec.Remote}", "doubtful: false}"}
	foundIsOrder       = change{"switchgear", "\tcase refused >= 0:\n", "case s.reading.Asks:\ns.enter(now, node.Course{State: node.Requested})\ncase refused >= 0:\n"}
	closeOnOneZone     = change{"switchgear", "return z.all(func(p permit) bool { return p.Away })", "return z.zones[0].Away"}
	obeyOlderPermit    = change{"switchgear", "grant.Switch.Number > p.Number", "true"}
	reportInMidMove    = change{"switchgear", "r.known = w.sent >= w.quietUntil", "r.known = true"}
)

var trustAPausedTrip = change{"zone", "min(si.leases.relayTrip, longestFieldTrip)/2", "si.leases.relayTrip/2"}

var siteBugs = []bug{
	planting("put-off-a-limit-by-a-trip-across-a-pause", "P4|Convergence", trustAPausedTrip),
	planting("held-closing-is-not-waited-for", "P1", forgetHeldClosing),
	planting("restart-unrestricted", "P1", restartUnbound),
	planting("promise-while-abstaining", "P1|Invariants", promiseAbstaining),
	planting("trust-an-abstention-that-is-over", "P1|Invariants", trustOldAbstention),
	planting("honour-a-void-permit", "P1", honourVoidPermit),
	planting("one-zone-permits-alone", "P1", oneZonePermits),
	planting("restarted-tie-reports-itself-open", "P1|Invariants", tieSeemsOpen),
	planting("close-on-a-refused-request", "Invariants", foundIsOrder),
	planting("close-on-one-zone", "P1", closeOnOneZone),
	planting("obey-an-older-permit", "P1|Invariants", obeyOlderPermit),
	planting("report-in-mid-move", "P1|Invariants", reportInMidMove, change{"switchgear", "due = max(w.quietUntil, w.sent+retryInterval/2)", "due = w.sent + time.Millisecond"}),
}

var siteRules = []rule{
	without("NO_TRIP_PUTS_OFF_A_LIMIT", "ASitesLimitIsRenewedAfterTheRelaysHaveBeenPaused", trustAPausedTrip),
	without("WISH_NUMBERS", "AFallVoidsEarlierPermits", honourVoidPermit),
	without("SITE_SITS_OUT", "ARestartedSiteKeepsAnyPromiseOfItsLastLife", restartUnbound),
	without("ABSTAIN", "NoCopyOfItsMemoryLetsASiteRiseUnderFastRelays", promiseAbstaining),
	without("ABSTAIN_FROM_START", "ALifeAbstainsWhateverItsMemorySays", change{"site", "until: now + AbstainFor, next: now,", "until: node.Time(s.cfg.Memory.Get(abstainFact)), next: now + abstainEvery,"}),
	without("ABSTENTION_ENDS", "NoCopyOfItsMemoryLetsASiteRiseUnderFastRelays", trustOldAbstention),
	without("SAME_CLOCK", "AnAbstentionOnAnotherClockFreesNoSite", change{"site", "memory.Get(clockFact) == s.cfg.Clock && ", ""}),
	without("EVERY_ZONE", "ASiteWaitsForEveryZone", oneZonePermits),
	without("TRANSFER_KEEPS_CAP", "ARestartedSiteKeepsThePermitThatItIsUsing", tieForgetsPermit),
	without("TRANSFER_KEEPS_CAP", "ARestartedRemoteSiteIsNeverTakenToBeOff", tieSeemsOpen),
	without("SWITCH_AT_REST", "ASwitchSaysNothingWhileAMoveMayLand", reportInMidMove),
	without("UNSTORED_STAYS_OPEN", "AHeldMoveOutlastsBothAMendedDiskAndItsLeader", change{"zone", "mayForget := relay.holding &&", "mayForget := false &&"}),
	without("HELD_CLOSING_IS_SILENT", "AHeldClosingKeepsItsRelaysAndIsNamedByAHold", forgetHeldClosing),
	without("START_ASSUMES_CLOSING", "AHeldClosingKeepsItsRelaysAndIsNamedByAHold", change{"switchgear", "unfenced && !atRest,", "false && !atRest,"}),
	without("HOME_WHEN_UNLOCKED", "switchgear/AnOperatorsWordIsNoPermitToCloseAgain", change{"switchgear", " || c.basis == byHand {", " {"}),
	without("FOUND_IS_NO_ORDER", "ARefusalOutlastsRestarts", foundIsOrder),
	without("FOUND_OFF_IS_NO_ORDER", "ARequestThatIsFoundOffIsNoOrder", change{"switchgear", "next.State = node.Unrecalled //", "//"}),
	without("OPEN_LAPSES", "AVisitToOpenSwitchgearThatItsGatewayMissesStopsItsOrder", change{"switchgear", "case watch.lapsed() && ", "case false && "}),
	without("OPEN_LAPSES", "SwitchesInRoughWeather", change{"switchgear", "case watch.lapsed() && ", "case false && "}),
	without("HALT_WHEN_OPENED", "ASwitchThatWasOpenedByAnotherClosesNeitherWayUntilANewOrder", change{"switchgear", "return node.Course{State: node.Halted, Reason: why}", "return node.Course{State: node.Returning}"}),
	without("READ_BEFORE_MOVE", "NoMoveRestsOnAReadingFromBeforeAPause", change{"switchgear", "return r.at + freshFor + 4*r.usual", "return r.at + time.Hour"}),
	without("START_ENDS_ORDER", "ALockoutThatNoZoneHeardOfOutlastsAClosingByHand", change{"switchgear", "\tcase refused >= 0:\n", "case s.permits.zones[0].Logged.State.Ordered():\ns.enter(now, node.Course{State: node.Requested})\ncase refused >= 0:\n"}),
	without("SEEN_AFTER_HALT", "ARequestThatMayHaveChangedInALockoutIsNoOrder", change{"switchgear", "s.course.State, is.Local || was.Local", "s.course.State, is.Local"}),
	without("OWN_WRITE_IS_OLDER", "../systemtest/switches/ARequestThatLandsAfterALockoutIsNoOrder", change{"switchgear", "s.write.spoilt || (watch.gap()", "(watch.gap()"}),
	without("WORD_HAS_AGE", "../systemtest/switches/AnOrderThatWaitedForItsGatewayThroughALockoutIsDropped", change{"switchgear", "cmp.Or(tell.Given, m.Stamp)", "cmp.Or(m.Stamp)"}),
	without("LOCKOUT_STICKS", "ALockoutUnderAnOrderBarsOthersUntilItIsWithdrawn", change{"switchgear", "max(c.cut, s.cutBy(was, first))", "s.cutBy(was, first)"}),
	without("OPEN_BARS", "../systemtest/switches/ASectionThatThePlanRefusesBarsOthers", change{"switchgear", "s.enter(now, node.Course{State: node.Halted})\n}", "s.Operate(now)\n}"}),
	without("HAND_SWITCH_IS_SHARED", "ALiveIslandThatIsCutOffDoesNotRejoinBesideAHandOperatedTie", change{"zone", "sw.anyOther(s, func(*switchState) bool { return true })", "sw.anyOther(s, (*switchState).geared)"}),
	without("ROLL_ASKS_BY_HAND_TOO", "NoSwitchClosesWhileAHandOperatedOnesNodeIsSilent", change{"zone", "return other.owesRoll() || ", "return other.geared() && other.owesRoll() || "}),
	without("OPENING_IS_STORED", "AnOpeningThatNoZoneHasSavedOutlastsItsNode", change{"switchgear", "if keepsOpen && unsaved {", "if keepsOpen && unsaved && false {"}),
	without("ROLL_CALL", "ALiveIslandDoesNotCloseALineThatMayBeLockedOut", change{"switchgear", "makesWay || s.permits.Clear(now)", "makesWay || true"}),
	without("READ_FOR_ROLL", "AClosingWaitsForAFreshReadingOfTheOtherSwitch", change{"switchgear", "next.Roll != 0 && newRoll", "false && newRoll"}),
	without("FOUND_IS_NO_ORDER", "SwitchesInAnyOrder", foundIsOrder),
	without("CALL_TO_OPEN", "AWithdrawnTieAsksItsRelaysBeforeItOpens", change{"switchgear", "cutsOff := s.permits.isolated()", "cutsOff := false"}),
	without("CALL_TO_OPEN", "SwitchesInRoughWeather", change{"switchgear", "cutsOff := s.permits.isolated()", "cutsOff := false"}),
	without("ISLAND_OPENS_TIE", "IslandWhileServingATie", change{"switchgear", "p.Declined == node.Islanded", "false"}),
}
