package planted_test

// Changes to protocol/site.
var forgetHeldClosing = change{"site", "\t\tif a.Unfenced {", "if false {"}

var (
	promiseAbstaining  = change{"site", " || now < s.abstention.until", ""}
	trustOldAbstention = change{"site", " && now < node.Time(memory.Get(abstainFact))", ""}
	restartUnbound     = change{"site", "p.deadline = now + plan.Promise", "p.deadline = now"}
	honourVoidPermit   = change{"site", "g.WishNumber == s.wishNumber && g.Permit", "g.Permit"}
	oneZonePermits     = change{"site", "limit = min(limit, p.cap)", "limit = min(limit, s.zones[0].cap)"}
	tieForgetsPermit   = change{"site", "p.cap = r.Level //", "p.cap = 0 //"}
	tieSeemsOpen       = change{"site", "doubtful: spec.Remote}", "doubtful: false}"}
	foundIsOrder       = change{"site", "\tcase refused >= 0:\n", "case g.Asks:\ns.enter(now, node.Course{State: node.Requested})\ncase refused >= 0:\n"}
	closeOnOneZone     = change{"site", "return s.all(func(p permits) bool { return p.Away })", "return s.zones[0].permits.Away"}
	obeyOlderPermit    = change{"site", "grant.Switch.Number <= p.permits.Number", "false"}
	reportInMidMove    = change{"site", "g.usual = g.sent >= g.quietUntil,", "g.usual = true,"}
)

var siteBugs = []bug{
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
	planting("report-in-mid-move", "P1|Invariants", reportInMidMove, change{"site", "due = max(g.quietUntil, g.sent+retryInterval/2)", "due = g.sent + time.Millisecond"}),
}

var siteRules = []rule{
	without("WISH_NUMBERS", "AFallVoidsEarlierPermits", honourVoidPermit),
	without("SITE_SITS_OUT", "ARestartedSiteKeepsAnyPromiseOfItsLastLife", restartUnbound),
	without("ABSTAIN", "NoCopyOfItsMemoryLetsASiteRiseUnderFastRelays", promiseAbstaining),
	without("ABSTAIN_FROM_START", "ALifeAbstainsWhateverItsMemorySays", change{"site", "until: now + AbstainFor, next: now,", "until: node.Time(memory.Get(abstainFact)), next: now + abstainEvery,"}),
	without("ABSTENTION_ENDS", "NoCopyOfItsMemoryLetsASiteRiseUnderFastRelays", trustOldAbstention),
	without("SAME_CLOCK", "AnAbstentionOnAnotherClockFreesNoSite", change{"site", "memory.Get(clockFact) == s.cfg.Clock && ", ""}),
	without("EVERY_ZONE", "ASiteWaitsForEveryZone", oneZonePermits),
	without("TRANSFER_KEEPS_CAP", "ARestartedSiteKeepsThePermitThatItIsUsing", tieForgetsPermit),
	without("TRANSFER_KEEPS_CAP", "ARestartedRemoteSiteIsNeverTakenToBeOff", tieSeemsOpen),
	without("SWITCH_AT_REST", "ASwitchSaysNothingWhileAMoveMayLand", reportInMidMove),
	without("UNSTORED_STAYS_OPEN", "AHeldMoveOutlastsBothAMendedDiskAndItsLeader", change{"zone", "mayForget := relay.holding &&", "mayForget := false &&"}),
	without("HELD_CLOSING_IS_SILENT", "AHeldClosingKeepsItsRelaysAndIsNamedByAHold", forgetHeldClosing),
	without("START_ASSUMES_CLOSING", "AHeldClosingKeepsItsRelaysAndIsNamedByAHold", change{"site", "unfenced && !atRest,", "false && !atRest,"}),
	without("HOME_WHEN_UNLOCKED", "site/AnOperatorsWordIsNoPermitToCloseAgain", change{"site", " || g.byHand {", " {"}),
	without("FOUND_IS_NO_ORDER", "ARefusalOutlastsRestarts", foundIsOrder),
	without("FOUND_OFF_IS_NO_ORDER", "ARequestThatIsFoundOffIsNoOrder", change{"site", "course.State = node.Unrecalled //", "//"}),
	without("OPEN_LAPSES", "AVisitToOpenSwitchgearThatItsGatewayMissesStopsItsOrder", change{"site", "case g.lapsed && ", "case false && "}),
	without("OPEN_LAPSES", "SwitchesInRoughWeather", change{"site", "case g.lapsed && ", "case false && "}),
	without("HALT_WHEN_OPENED", "ASwitchThatWasOpenedByAnotherClosesNeitherWayUntilANewOrder", change{"site", "return node.Course{State: node.Halted, Reason: why}", "return node.Course{State: node.Returning}"}),
	without("READ_BEFORE_MOVE", "NoMoveRestsOnAReadingFromBeforeAPause", change{"site", "return g.readAt + freshFor + 4*g.usual", "return g.readAt + time.Hour"}),
	without("START_ENDS_ORDER", "ALockoutThatNoZoneHeardOfOutlastsAClosingByHand", change{"site", "\tcase refused >= 0:\n", "case s.zones[0].permits.Logged.State.Ordered():\ns.enter(now, node.Course{State: node.Requested})\ncase refused >= 0:\n"}),
	without("SEEN_AFTER_HALT", "ARequestThatMayHaveChangedInALockoutIsNoOrder", change{"site", "g.State, is.Local || was.Local", "g.State, is.Local"}),
	without("OWN_WRITE_IS_OLDER", "../systemtest/switches/ARequestThatLandsAfterALockoutIsNoOrder", change{"site", "(g.spoilt || g.gap", "(g.gap"}),
	without("WORD_HAS_AGE", "../systemtest/switches/AnOrderThatWaitedForItsGatewayThroughALockoutIsDropped", change{"site", "cmp.Or(tell.Given, m.Stamp)", "cmp.Or(m.Stamp)"}),
	without("LOCKOUT_STICKS", "ALockoutUnderAnOrderBarsOthersUntilItIsWithdrawn", change{"site", "max(g.cut, s.cutBy(was, first))", "s.cutBy(was, first)"}),
	without("OPEN_BARS", "../systemtest/switches/ASectionThatThePlanRefusesBarsOthers", change{"site", "s.enter(now, node.Course{State: node.Halted})\n}", "s.operate(now)\n}"}),
	without("ROLL_CALL", "ALiveIslandDoesNotCloseALineThatMayBeLockedOut", change{"site", " && s.cleared(now, to)", ""}),
	without("READ_FOR_ROLL", "AClosingWaitsForAFreshReadingOfTheOtherSwitch", change{"site", "s.gear.rolledAt, s.gear.stale = now, true", ""}),
	without("FOUND_IS_NO_ORDER", "SwitchesInAnyOrder", foundIsOrder),
	without("CALL_TO_OPEN", "AWithdrawnTieAsksItsRelaysBeforeItOpens", change{"site", "s.gear != nil && s.isolated()", "false"}),
	without("CALL_TO_OPEN", "SwitchesInRoughWeather", change{"site", "s.gear != nil && s.isolated()", "false"}),
	without("ISLAND_OPENS_TIE", "IslandWhileServingATie", change{"site", "p.Declined != node.Islanded", "true"}),
}
