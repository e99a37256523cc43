package planted_test

import (
	"os"
	"path"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// rule is one of the models' rules, the test under internal/protocol that holds it, and the changes that take it out.
type rule struct {
	name, test string
	changes    []change
}

func without(name, test string, changes ...change) rule { return rule{name, test, changes} }

// assumptions are listed with the rules, but no code can keep them.
var assumptions = []string{"MINORITY_LOST"}

var (
	noLeaderAnswers    = change{"replica/recovery.go", " && leaderTerm == countedTerm,", ","}
	promiseAbstaining  = change{"site/report.go", " || now < s.abstention.until", ""}
	trustOldAbstention = change{"site/abstain.go", " && now < node.Time(memory.Get(abstainFact))", ""}
	noWindow           = change{"replica/recovery.go", " && m.SentAfter > rec.started+node.AtMost(campaignWindow),", ","}
	followAnyTerm      = change{"node/leader.go", `if term > a.Term && term >= cfg.Memory.Get(a.fact("last_term")) &&`, "if term != a.Term &&"}
)

var rules = []rule{
	without("VALID_GROUP", "switching/OnlyAValidGroupIsGranted", change{"switching/rule.go", "return limit, g >= t.Floor[r]", "return limit, true"}),
	without("TRAIL_PRIMARIES", "switching/ABackupSpeedsUpAfterItsPrimary", change{"switching/rule.go", "if g < t.Least(primary.pair, p.highest()) {", "if false {"}),
	without("BACKUPS_FIRST", "switching/APrimarySlowsDownAfterItsBackup", primarySlowsFirst),
	without("LEASE_ORDER", "switching/ABackupsLeaseEndsAStaggerBeforeItsPrimarys", change{"switching/rule.go", "if g < t.Least(primary.pair, p.fallback) {", "if false {"}),
	without("OLD_LEASE_IN_ORDER", "switching/ABackupCarriesNoLongLeaseToAFastGroup", change{"switching/rule.go", "if ok && relay.latest <= limit {", "if ok {"}),
	without("STAGGER_IN_ORDER", "switching/ABackupsLeaseEndsAStaggerBeforeItsPrimarys", skipStagger),
	without("STAGGER_IN_EXPIRY", "switching/ASilentBackupHasFallenBackOnlyAfterItsStagger", change{"switching/zone.go", "now > r.latest+r.stagger", "now > r.latest"}),
	without("SLOWER_KEEPS_LEASE", "switching/AMoveThatIsOnlyNoFasterExtendsNoLease", change{"switching/rule.go", "return 0, relay.on != plan.Inactive &&", "return node.Never, relay.on != plan.Inactive &&"}),
	without("WIDEN_ON_GRANT", "switching/AnUnansweredGrantMayHaveTakenEffect", change{"switching/zone.go", "relay.may.with(span{g, g}),", "relay.may,"}),
	without("KEEP_UNANSWERED", "switching/AReportHidesNoGrantThatItDoesNotAnswer", forgetUnanswered),
	without("GRANT_NUMBERS", "AnOvertakenGrantIsNotObeyed", obeyOlderGrant),
	without("NEWEST_REPORT", "AnOvertakenReportIsNotBelieved", change{"agent/relays.go", " || !m.Newest", ""}),
	without("HOLD_FROM_STAMP", "ALateGrantStretchesNoLease", leaseFromReceipt),
	without("EARLIEST_FROM_SENDING", "switching/APrimarysLeaseCountsFromWhenItsReportWasSent", earliestAtArrival),
	without("DEADLINE_ONLY_LATER", "AShortGrantCutsNoLease", change{"relay/node.go", "max(s.deadline, g.Stamp+", "max(0, g.Stamp+"}),
	without("PRIMARY_SITS_OUT", "ARestartedPrimaryIsNotOnItsDefaultUnderAFastBackup", restartOnDefault),
	without("FORGET_GROUP_AT_BOOT", "switching/ARestartedRelayMayHaveALongerLeaseThanWasKnown", change{"switching/zone.go", "z.relays[r].unanswered = plan.Inactive, nil", "z.relays[r].unanswered = z.relays[r].on, nil"}),
	without("SEALED_TO_BOOT", "link/APreviousLifeIsNeverHeardAgain", change{"link/link.go", "if h.toBoot != l.cfg.Boot ||", "if h.toBoot == 0 ||"}),
	without("ELECTION_ASSUMES_ALL", "switching/ANewLeaderTakesAnUnheardRelayToBeOnAnyGroup", change{"switching/zone.go", "span{1, r.Default()}", "span{r.Default(), r.Default()}"}),
	without("ELECTION_WAITS_HOLD", "switching/ANewLeaderWaitsOutTheLeasesOfTheLast", forgetOldLeases),
	without("CONFIRM_STAMPS", "ALeaderWithoutAMajorityGrantsARestartedRelayNothing", renewUnconfirmed),
	without("FIRST_GRANT_NEEDS_STAMP", "ALeaderWithoutAMajorityGrantsARestartedRelayNothing", moveWithoutStamp),
	without("RELAY_FOLLOWS_TERM", "ARelayObeysOnlyItsNewestLeader", followAnyTerm),
	without("PERMIT_VALID", "switching/APermitWaitsForValidGroups", change{"switching/rule.go", "if !ok || z.relays[r].latest > limit {", "if _ = ok; z.relays[r].latest > limit {"}),
	without("PERMIT_LEASE_ORDER", "switching/APermitWaitsForTheLeasesThatItPutsInOrder", permitOutOfOrder),
	without("COUNT_PERMIT", "agent/APermitCountsFromWhenItIsSent", change{"agent/sites.go", "return max(s.report.Cap, s.permit)", "return s.report.Cap"}),
	without("PROMISE_HORIZON", "agent/APromiseCountsOnlyIfItOutlastsANewLease", trustLapsing),
	without("WISH_NUMBERS", "AFallVoidsEarlierPermits", honourVoidPermit),
	without("SITE_SITS_OUT", "ARestartedSiteKeepsAnyPromiseOfItsLastLife", restartUnbound),
	without("ABSTAIN", "NoCopyOfItsMemoryLetsASiteRiseUnderFastRelays", promiseAbstaining),
	without("ABSTAIN_FROM_START", "ALifeAbstainsWhateverItsMemorySays", change{"site/abstain.go", "until: now + AbstainFor, next: now,", "until: node.Time(memory.Get(abstainFact)), next: now + abstainEvery,"}),
	without("ABSTENTION_ENDS", "NoCopyOfItsMemoryLetsASiteRiseUnderFastRelays", trustOldAbstention),
	without("SAME_CLOCK", "AnAbstentionOnAnotherClockFreesNoSite", change{"site/abstain.go", "memory.Get(clockFact) == s.cfg.Clock && ", ""}),
	without("PERMIT_NEEDS_STAMP", "ALeaderWithoutAMajorityPermitsARestartedSiteNothing", permitWithoutStamp),
	without("SITE_FOLLOWS_TERM", "ASiteObeysOnlyItsNewestLeader", followAnyTerm),
	without("EVERY_ZONE", "ASiteWaitsForEveryZone", oneZonePermits),
	without("TRANSFER_KEEPS_CAP", "ARestartedSiteKeepsThePermitThatItIsUsing", tieForgetsPermit),
	without("TRANSFER_KEEPS_CAP", "ARestartedRemoteSiteIsNeverTakenToBeOff", tieSeemsOpen),
	without("WRITE_FITS_LEASE", "TheSlowestWriteKeepsNoGroupPastTheDeadline", noRoomForTheWrite),
	without("QUIET_AFTER_START", "AStartingNodeWaitsOutTheWritesOfItsLastLife", answerAtOnce),
	without("QUIET_AFTER_WRITE", "AWriteThatWasNotConfirmedIsWaitedOut", forgetOpenWrite),
	without("PULSE_IN_TIME", "relay/APulseNearTheTimeoutCountsOnlyOnceItHasLanded", pulseOutOfTime),
	without("PULSE_OUTSIDE_PICKUP", "relay/APickupMayHideATimerThatRanOut", pulseInPickup),
	without("PULSE_ACCEPTED", "OnlyAPulseThatWorkedIsCounted", pulseUnanswered),
	without("EARLIEST_FROM_WRITE", "APulseCountsFromItsSending", pulseFromItsAnswer),
	without("START_ASSURES_NOTHING", "ARestartedNodeBoundsATimerThatItHasNotSeenStart", assumeFreshPulse),
	without("START_ASSUMES_PULSE", "ARestartedNodeBoundsATimerThatItHasNotSeenStart", startForgetsWrite),
	without("DEADLINE_WITH_SELECTION", "relay/ARefusedSelectionLengthensNoLease", failedSelectionRenews),
	without("DEFAULT_WAITS_FOR_WRITE", "relay/AFallbackDoesNotPassForTheSelectionOfTheDefault", defaultAtOnce),
	without("BOOT_OUTLASTS_TIMEOUT", "relay/APrimaryThatBootsWithinItsTimeoutGetsNoPass", anyBootTime),
	without("POWERS_UP_ON_DEFAULT", "relay/ARelayThatPowersUpOnALeasedGroupGetsNoPass", powerUpAnywhere),
	without("NEEDS_PASS", "ARelayWithAnotherPassIsNotLeased", leaseWithoutPass),
	without("RELEASE_AFTER_CHOICE", "agent/AReleaseIsNotAboutALaterChoice", releaseAnyChoice),
	without("CHOICE_ENDS_RELEASE", "agent/TheNextChoiceEndsARelease", releaseStands),
	without("RESTORE_NAMES_CHOICE", "relay/AGrantRestoresOnlyTheChoiceThatItNames", restoreAnyChoice),
	without("LOG_CHOICE", "agent/APersonsGroupOutlastsBothNodeAndLeader", choiceUnlogged),
	without("PERSON_WINS", "relay/ARelayInLocalControlIsOnlyRead", overrulePerson),
	without("ANSWER_IN_TERM", "ANewLeaderIsAnsweredOnlyForItsOwnGrants", answerOldTerm),
	without("ANSWER_IN_TERM", "AnAnswerIsReadAfterItsGrant", answerFromMemory),
	without("ANSWER_IN_TERM", "agent/AReportCountsOnlyInItsOwnTerm", reportOfAnyTerm),
	without("DRIFT_ALLOWANCE", "node/BoundsCoverOneFastAndOneSlowClock", noDrift),

	without("MOVES_IN_ORDER", "switching/AMoveWaitsForThoseThatItComesAfter", moveOutOfTurn),
	without("UNDO_IN_ORDER", "switching/AMoveIsUndoneAfterThoseThatComeAfterIt", backOutOfTurn),
	without("COUNT_MOVE", "switching/AReversalCountsAMoveOnItsWay", forgetGrantedMove),
	without("ANSWER_TO_MOVE", "switching/OnlyTheAnswerToAMoveRulesItOut", narrowByOldAnswer),
	without("LEASES_END_FIRST", "agent/AChangeOpensOnceEveryLeaseHasEnded", changeUnderLeases),
	without("LEASES_END_FIRST", "agent/ARelayReturnsOnlyOnceEveryLeaseHasEnded", change{"agent/bypass.go", " || l.modes.In == 0 && !l.leasesEnded(now)", ""}),
	without("LAPSE_ALLOWS_DRIFT", "switching/TheWaitForALeaseAllowsForASlowClock", lapseWithoutDrift),
	without("NO_LEASE_IN_CHANGE", "agent/NoLeaseBeginsInAChange", leaseInChange),
	without("OPEN_IN_LOG", "AChangeThatIsOpenOutlivesItsLeader", forgetOpenChange),
	without("CLOSE_WHEN_ARRIVED", "agent/AChangeClosesOnceEveryRelayHasArrived", closeEarly),
	without("OPEN_CHANGE_UNKNOWN", "agent/ANewLeaderTakesARelayOfAnOpenChangeToBeAnywhere", resumeAsClosed),
	without("MOVE_NEEDS_STAMP", "agent/AMoveBetweenDefaultsNeedsAStamp", shiftWithoutStamp),
	without("LOCKED_FIRST", "agent/NoRelayMovesUntilTheSwitchIsLockedOut", moveUnlocked),
	without("AWAY_WHEN_CLOSED", "agent/AChangeClosesOnceEveryRelayHasArrived", permitWhileOpen),
	without("AWAY_IN_LOG", "agent/APermitIsSentOnlyOnceItIsLogged", permitUnlogged),
	without("AWAY_IN_LOG", "agent/NoPermitIsSentThatTheEpochInFlightTakesAway", flightUnseen),
	without("REVOKED_FIRST", "agent/AModeIsLeftOnlyOnTheAnswerToTheRevocation", leaveUnderPermit),
	without("ANSWER_TO_REVOCATION", "agent/AModeIsLeftOnlyOnTheAnswerToTheRevocation", revokeUnanswered),
	without("SWITCH_AT_REST", "ASwitchSaysNothingWhileAMoveMayLand", reportInMidMove),
	without("HOME_WHEN_UNLOCKED", "agent/ASwitchClosesHomeOnlyOnceTheRelaysAreBack", homeWhileLocked),
	without("HOME_WHEN_UNLOCKED", "site/AnOperatorsWordIsNoPermitToCloseAgain", change{"site/switch.go", " || g.byHand {", " {"}),
	without("HOME_WHEN_UNLOCKED", "agent/AZoneFoundInTheModeOfAnOpenSwitchKeepsItFromClosingHome", change{"agent/discover.go", "m.Serves, m.Locked = node.Site(planned.Switch), planned.Isolated", ""}),
	without("SWITCH_FOLLOWS_TERM", "ASwitchObeysOnlyItsNewestLeader", followAnyTerm),
	without("SWITCH_NEEDS_STAMP", "agent/ASwitchsPermitsNeedAStamp", awayWithoutStamp),
	without("EMPTY_LOG_IS_UNKNOWN", "agent/AnEmptyLogIsNotTakenForNormal", emptyIsNormal),
	without("RESUME_WITH_PERMIT", "agent/AZoneFoundInASwitchsModeAssumesItsPermit", resumeWithoutPermit),
	without("SWITCH_HEARD_FIRST", "agent/AZoneFoundOffNormalWaitsForEverySwitch", switchUnheard),
	without("SWITCH_HEARD_FIRST", "agent/AZoneFoundInNormalWaitsForASwitchThatNeedsNoMove", tieUnheard),
	without("OUT_IN_LOG", "agent/AChangeGoesOnWithoutARelayOnceThatIsLogged", outUnlogged),
	without("SET_BEFORE_RETURN", "agent/ARelayIsSetBeforeItReturns", returnUnset),
	without("ANSWER_TO_SETTING", "agent/ARelayReturnsOnlyOnTheAnswerToItsLastMove", returnUnanswered),
	without("RETURN_WHEN_CLOSED", "agent/ARelayReturnsOnlyOnceNoChangeIsOpen", returnInChange),
	without("UNKNOWN_KEEPS_BYPASS", "agent/ANewLogLetsNoBypassOffUntilItsZoneIsAtRest", change{"agent/bypass.go", "case !b.Out && m.Unknown:", "case false:"}),
	without("OPEN_KEEPS_BYPASS", "agent/ANewLogLetsNoBypassOffUntilItsZoneIsAtRest", change{"agent/bypass.go", "return m.Phase == node.Closed //", "return true //"}),
	without("OUT_RULES_OUT", "agent/WithARelayOutAZoneLeasesNothingAndEntersOnlyModesThatSpareIt", leaseWithOneOut),
	without("BEGIN_WITH_BYPASS", "agent/ABeginningHasTheRelayThatItsOperatorNames", beginWithoutBypass),
	without("GRANTS_NAME_OUT", "agent/EveryGrantSaysWhichRelayIsOut", grantHidesBypass),
	without("UNKNOWN_KEEPS_MEMORY", "relay/ANodeForgetsABypassOnlyOnTheWordOfALogThatKnows", unknownClearsMemory),
	without("WAIT_IN_DOUBT", "agent/ABypassThatIsRememberedKeepsTheModeUnknown", ignoreDoubt),
	without("MEMORY_ONLY_DOUBTS", "agent/OnlyAnOperatorSaysWhetherARememberedRelayIsOut", believeMemory),
	without("PUT_BACK_IN_ORDER", "switching/AReleasedRelayTakesItsTurn", putBackAnywhere),
	without("PUT_BACK_AS_OTHERS_ALLOW", "switching/InAnOpenChangeAReleasedRelayGoesWhereTheOthersAllow", change{"switching/release.go", "\tif !s.Open {", "if true {"}),
	without("BACK_BY_OWN_ORDER", "InNormalReleasedRelaysGoBackByTheOrderThatTheyLieOn", change{"switching/release.go", "range s.Others {", "range s.Others[:0] {"}),
	without("STRAIGHT_OFF_ORDER", "switching/OffEveryOrderAReleasedRelayGoesStraight", change{"switching/release.go", "\treturn straight\n}", "return waitFor(r)\n}"}),
	without("ONE_AT_A_TIME", "agent/ReleasedRelaysMoveOneAtATime", change{"agent/release.go", " || l.movingBeside(r) != switching.Nobody {", " {"}),
	without("RELEASE_IN_LOG", "agent/AReleaseActsOnlyOnceItIsLogged", change{"agent/release.go", " && slices.Contains(l.saved.Released, *l.relays[r].release)", " && !slices.Contains([]int{}, r)"}),
	without("RELEASE_IN_LOG", "AReleaseWaitsForTheRelayAheadUnderAnyLeader", change{"agent/person.go", "range l.saved.Released {", "range l.saved.Released[:0] {"}),
	without("LAPSE_IS_A_RELEASE", "RelaysWhosePeoplesLeasesHaveEndedMoveInTheProvenOrder", change{"relay/lease.go", " || s.lapsed():", ":"},
		change{"relay/lease.go", "case s.asked > s.stepIn() && ", "case (s.asked > s.stepIn() || s.lapsed()) && "}, change{"relay/lease.go", "s.spec.fallback(s.Group), 0", "s.spec.fallback(s.base), 0"}),
	without("CHOICE_ENDS_RELEASE", "AReleaseWithNoWriteIsAboutOneVisit", change{"relay/state.go", " || s.borrowed)", ")"}),
	without("HOLD_REVOKES", "ATieDoesNotCloseOverARelayInLocalControl", change{"agent/switches.go", " && !l.anyLocal() && !l.doubts(l.goal())", " && !l.doubts(l.goal())"}),
	without("LEASES_END_FIRST", "switching/NoReleasedRelayLeavesNormalBesideAPersonsLease", change{"switching/release.go", "stand.Leased && other != r", "stand.Leased && false"}),
	without("RELEASE_NAMES_BOOT", "agent/ARestartOfItsNodeEndsARelease", change{"agent/release.go", "m.Boot != release.Boot || ", ""}),
	without("RELEASE_AFTER_HAND_BACK", "AReleaseInLocalControlNeverActs", change{"agent/release.go", " && !relay.report.InControl\n", "\n"}),
	without("STAY_UNLESS_STATED", "BeginningWithNoModeKeepsFastTrip", change{"agent/begin.go", "Stated: order.Stated && ", "Stated: "}),
	without("STATED_NEEDS_ORDER", "switching/AStatedModeNeedsAProvenOrderAndNoSwitchAgainstIt", change{"switching/find.go", "case g.proves(goal):", "case true:"}),
	without("STAY_UNDER_SWITCH", "ForgottenChoicesUnderAClosedTieAreNotGuessedAt", leaveForPeople),
	without("STATEMENT_LAPSES", "agent/AStatedModeThatCannotBeReachedLapses", change{"agent/discover.go", "m.Ordered, m.Stated = 0, false //", "//"}),
	without("HOLD_REVOKES", "AHoldRevokesAPermitAndReversesItsChange", change{"agent/switches.go", "\t\treturn node.Held\n", "if l.modes.Serves != s.id {\nreturn node.Held\n}\n"}),
	without("HOLD_STOPS_RECLOSING", "agent/AHoldTakesThePermitOfATieThatHasClosed", change{"agent/switches.go", "has(next) && s.wants() && l.stops(s) == 0", "has(next) && s.wants() && (l.stops(s) == 0 || s.standing.Position == plan.Away)"}),
	without("HOLD_WAITS", "AHoldIsNotInForceUntilItsSwitchHasAnswered", change{"agent/switches.go", "m.Away) && s.standing.Answered <= s.awayAt", "m.Away) && len(l.holds) == 0"}),
	without("FOUND_IS_NO_ORDER", "ARefusalOutlastsRestarts", foundIsOrder),
	without("FOUND_OFF_IS_NO_ORDER", "ARequestThatIsFoundOffIsNoOrder", change{"site/recall.go", " && unused(node.SwitchState.Homing)", ""}),
	without("OPEN_LAPSES", "AVisitToOpenSwitchgearThatItsGatewayMissesStopsItsOrder", change{"site/course.go", "case g.lapsed && ", "case false && "}),
	without("OPEN_LAPSES", "SwitchesInRoughWeather", change{"site/course.go", "case g.lapsed && ", "case false && "}),
	without("HALT_WHEN_OPENED", "ASwitchThatWasOpenedByAnotherClosesNeitherWayUntilANewOrder", change{"site/course.go", "return node.Course{State: node.Halted, Reason: why}", "return node.Course{State: node.Returning}"}),
	without("READ_BEFORE_MOVE", "NoMoveRestsOnAReadingFromBeforeAPause", change{"site/switch.go", "return g.readAt + freshFor + 4*g.usual", "return g.readAt + time.Hour"}),
	without("REMEMBER_HALT", "ALockoutThatNoZoneHeardOfOutlastsAClosingByHand", change{"site/recall.go", "(own == 0 || ", "(true || "}),
	without("SEEN_AFTER_HALT", "ARequestThatMayHaveChangedInALockoutIsNoOrder", change{"site/course.go", "g.State, is.Local || was.Local", "g.State, is.Local"}),
	without("OWN_WRITE_IS_OLDER", "../hosting/api/ARequestThatLandsAfterALockoutIsNoOrder", change{"site/course.go", "(g.spoilt || g.gap", "(g.gap"}),
	without("WORD_HAS_AGE", "../hosting/api/AnOrderThatWaitedForItsGatewayThroughALockoutIsDropped", change{"site/remote.go", "cmp.Or(tell.Given, m.Stamp)", "cmp.Or(m.Stamp)"}),
	without("OPEN_BARS", "ASwitchThatIsDeclinedWhileOpenKeepsItsLineOpen", change{"agent/sections.go", "s.cut != node.Follows", "s.cut == node.LockedOut"}),
	without("LOCKOUT_STICKS", "ALockoutUnderAnOrderBarsOthersUntilItIsWithdrawn", change{"site/course.go", "max(g.cut, s.cutBy(was, first))", "s.cutBy(was, first)"}),
	without("ROLL_CALL", "ALiveIslandDoesNotCloseALineThatMayBeLockedOut", change{"site/roll.go", " && s.cleared(now, to)", ""}),
	without("READ_FOR_ROLL", "AClosingWaitsForAFreshReadingOfTheOtherSwitch", change{"site/switch.go", "s.gear.rolledAt, s.gear.stale = now, true", ""}),
	without("UNRECALLED_IS_UNHEARD", "agent/ARollWaitsForANodeThatHasYetToRecallItsState", change{"agent/roll.go", "other.standing.State == node.Unrecalled", "other.standing.State > node.Unrecalled"}),
	without("FOUND_IS_NO_ORDER", "SwitchesInAnyOrder", foundIsOrder),
	without("OPEN_BARS", "SwitchesInAnyOrder", change{"agent/sections.go", "s.cut != node.Follows", "s.cut == node.LockedOut"}),
	without("CALL_TO_OPEN", "AWithdrawnTieAsksItsRelaysBeforeItOpens", change{"site/roll.go", " || p.permits.Answers && s.isolated()", ""}),
	without("CALL_TO_OPEN", "SwitchesInRoughWeather", change{"site/roll.go", " || p.permits.Answers && s.isolated()", ""}),
	without("CALL_RELAYS", "AWithdrawnTieAsksItsRelaysBeforeItOpens", change{"agent/roll.go", "relay.report.Answered < number", "relay.report.Answered < min(1, number)"}),
	without("MAJORITY_SINCE_CALL", "agent/ARollWaitsForAMajority", change{"agent/roll.go", " || s.usable.arrived < s.calledAt", ""}),
	without("UNKNOWN_OBSTRUCTS", "AWithdrawnTieStaysClosedWhateverKeepsItsRelaysFromGoingBack", change{"agent/switches.go", " || unknown && (l.isolates(s) || p.Barred)", ""}),
	without("ISLAND_OPENS_TIE", "IslandWhileServingATie", change{"site/course.go", "p.Declined != node.Islanded", "true"}),

	without("RECOVER_AT_START", "replica/AnAgentVotesOnlyOnceItHasRecovered", change{"replica/replica.go", "\tfor i := range agents {\n\t\tif i != cfg", "\tr.startRaft(now)\n\tfor i := range agents {\n\t\tif i != cfg"}),
	without("ALL_THE_OTHERS", "replica/RecoveryWaitsForTheLastOfTheOthers", change{"replica/recovery.go", "answered == len(r.others),", "answered >= len(r.others)-1,"}),
	without("ONE_CUT", "replica/ANewBootVoidsEveryEarlierAnswer", change{"replica/recovery.go", "clear(rec.answers)", ""}),
	without("ONE_CUT", "replica/ANewBootVoidsEveryEarlierAnswer", change{"replica/recovery.go", " || m.SentAfter < rec.met", ""}),
	without("RECOVERED_MAJORITY", "replica/OnlyRecoveredAgentsMakeAMajority", change{"replica/recovery.go", "counts: body.Recovered &&", "counts:"}),
	without("LEADER_ANSWERS", "replica/AMajorityMustHaveTheLeaderOfItsHighestTerm", noLeaderAnswers),
	without("CAMPAIGN_WINDOW", "replica/AMajorityMustAnswerAfterOldCampaignsHaveRunOut", noWindow),
	without("CAMPAIGN_WINDOW", "replica/AVoteFromAfterTheWindowDoesNotCount", change{"replica/replica.go", "now > r.election.campaigned+campaignWindow", "false"}),
	without("LEADER_AND_WINDOW", "replica/AMajorityMustHaveTheLeaderOfItsHighestTerm", noLeaderAnswers, noWindow),
	without("ADOPT_LOG", "replica/RecoveryAdoptsTheLongestLog", keepOwnLog),
	without("ADOPT_TERM", "replica/RecoveryAdoptsTheHighestTerm", change{"replica/recovery.go", "term = max(term, a.state.term)", ""}),
	without("NO_VOTE_IN_TERM", "replica/AnAgentDoesNotVoteInTheTermThatItRecovers", change{"replica/recovery.go", "d.vote = term, r.id", "d.vote = term, 0"}),
	without("FRESH_VOTES", "replica/AVoteFromBeforeTheCampaignDoesNotCount", change{"replica/replica.go", "from.SentAfter < r.election.campaigned", "false"}),
	without("SYNC_FIRST", "replica/AnEntryIsSignedOnlyOnceItIsOnDisk", ackBeforeSync),
	without("SIGN_IN_TERM", "replica/AnEntryIsSignedOnlyInItsOwnTerm",
		change{"replica/certify.go", "if term != r.log.term {", "if false {"}, change{"replica/certify.go", " || entries[0].GetTerm() != r.log.term", ""}),
	without("DISTRUST_COPIES", "DistrustedDisksCountAsLostButKeepTheirHolds", change{"replica/witness.go", " && !distrusted", ""}),
	without("ASK_WITNESSES", "AZoneWhoseDisksAreAllPutBackWaitsIfOneWitnessRemembers", askNoWitness),
	without("ONLY_A_MAJORITY_RUNS", "TwoOldDisksDoNotRecoverFromAThirdThatMissedAHold", change{"replica/recovery.go", "recovered >= node.Majority(r.agents)", "recovered > 0"}),
	without("DROP_OLD_BOOT", "link/APreviousLifeIsNeverHeardAgain", change{"link/link.go", " || newBoot && p.boot != 0 && h.echo <= p.met", ""}),
}

func TestEveryRuleOfTheModelsHasATest(t *testing.T) {
	text, err := os.ReadFile("../models/README.md")
	require.NoError(t, err)
	var listed []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([A-Z_]+)` \\|").FindAllSubmatch(text, -1) {
		listed = append(listed, string(row[1]))
	}
	tested := slices.Clone(assumptions)
	for _, r := range rules {
		tested = append(tested, r.name)
	}
	require.NotEmpty(t, listed)
	require.Subset(t, tested, listed)
}

func TestEachRuleIsMissedByItsTest(t *testing.T) {
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) {
			planted := overlay(t, r.changes...)
			slow(t)
			dir, test := path.Split(r.test)
			output, _ := goCommand(t, "test", planted, "-vet=off", "-run=^Test"+test+"$", "./internal/protocol/"+dir)
			require.Contains(t, output, "--- FAIL: Test"+test)
			require.NotContains(t, output, "panic:", "the test itself must object")
		})
	}
}
