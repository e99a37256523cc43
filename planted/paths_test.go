package planted_test

var (
	repeatWhatIsUnwanted = change{"relay", "return s.movedToRestore && !s.restores", "return false"}
	dropATagInDoubt      = change{"relay", "s.Tagged = s.Tagged || a.Events.Tagged", ""}
	believeATornReading  = change{"device", "return personLeft || (droppedOut && f.Leased)", "return false && (personLeft || droppedOut)"}
	dropTheEvents        = change{"device", "	f.events.Add(events)\n	f.unshown.events.Add(events)\n", ""}
	confirmOnAnyAnswer   = change{"zone", "(relay.lag == 0 || relay.showsFrom >= deed.at)", "true"}
	anOldVisitIsNews     = change{"device", "newerThanWrite := lag == 0 ||", "newerThanWrite := true ||"}
	anUnreadTagIsOff     = change{"zone", "!t.desk.held(wire.Tag, r) && !t.isOnItsStep(r) {", "!t.desk.held(wire.Tag, r) && !t.isOnItsStep(r) && !relays[r].lost {"}
)

var pathBugs = []bug{
	planting("repeat-a-move-under-a-hold", "Invariants", repeatWhatIsUnwanted),
	planting("drop-a-tag-in-doubt", "Invariants", dropATagInDoubt),
	planting("take-an-unread-tag-for-off", "Invariants", anUnreadTagIsOff),
	planting("believe-a-torn-reading", "Invariants", believeATornReading),
	planting("drop-the-values-of-events", "Invariants", dropTheEvents),
	planting("confirm-on-an-old-reading", "Invariants", confirmOnAnyAnswer),
	planting("take-an-old-visit-for-news", "Invariants", anOldVisitIsNews),
}

var pathRules = []rule{
	without("STEP_NEEDS_FRESH_TAGS", "AStalledWayBackReadsTheTagsAgainBeforeItGoesOn", change{"zone", "tagsServeFor = 3 * time.Second", "tagsServeFor = time.Hour"}),
	without("TAGS_OUTWAIT_THE_LAG", "AFastTripOutlastsATagThatAFrontEndHasYetToShow", change{"zone", "if lag > 0 && !t.reached(", "if false && !t.reached("}),
	without("UNREAD_TAG_HOLDS", "ATagThatCannotBeReadHoldsItsFeeder", anUnreadTagIsOff),
	without("DOUBT_SHOWS_A_TAG", "ATagCountsWhileItsRelaysGroupIsInDoubt", dropATagInDoubt),
	without("REPEAT_ONLY_IF_WANTED", "NoMoveToNormalIsRepeatedOnceTheZoneNoLongerWantsIt", repeatWhatIsUnwanted),
	without("CONFIRMING_OUTWAITS_THE_LAG", "AnOrderOrAHoldIsConfirmedOnlyByANewerReading", confirmOnAnyAnswer),
	without("EVENTS_SHOW_A_VISIT", "AChoiceThatOnlyEventsShowIsKept", dropTheEvents),
	without("OLD_VISIT_ENDS_NO_WAIT", "AVisitThatAFrontEndShowsLateTakesNoMoveFromTheZone", anOldVisitIsNews),
	without("TORN_READING_IS_MADE_AGAIN", "AChoiceBetweenThePartsOfAReadingIsKept", believeATornReading),
	without("EVENTS_RULE_A_PERSON_OUT", "AQuietRecloserThatHasReportedNobodyIsTurnedRoundAtOnce", change{"relay", "(s.spec.Quiet() && w.accepted && !w.unwatched)", "false"}),
	without("LOST_EVENTS_RULE_NOBODY_OUT", "AQuietRecloserThatHasReportedNobodyIsTurnedRoundAtOnce", change{"relay", " && !w.unwatched)", ")"}),
	without("A_FAILED_READING_IS_OVERDUE", "ASilenceJustAfterAWriteIsShownOnceItsReadingHasFailed", change{"relay", "failedWrite := n.state.timedOut &&", "failedWrite := false &&"}),
	without("LOG_KEEPS_THE_TAG_POINTS", "ANewLeaderKnowsThatARelayWhichItCannotHearHasATag", change{"zone", "relay.tagPoint = logged[r]", ""}),
	without("A_START_HEARS_THE_EVENTS", "ANodeThatStartsKeepsAChoiceThatOnlyEventsShow", change{"relay", "s.foundChoice.hear(events)", ""}),
	without("AN_IDLE_VISIT_CHOOSES_NOTHING", "AVisitThatChangesNoGroupLeavesALostMoveTheZones", change{"relay", "if events.Groups == 0 && cause", "if false && cause"}),
	without("A_REFUSED_STEP_NEEDS_NEW_ROUNDS", "AStepThatKeepsFailingIsRepeatedOnlyOnFreshTags",
		change{"zone", " && now < t.readAt+2*tagsServeFor", ""}, change{"zone", "t.reached(now, relay.moveAfter)\n", "t.reached(now, relay.moveAfter) && !t.isOnItsStep(r)\n"}),
	without("AN_ARMED_STEP_EXCUSES_NO_TAG", "AStepThatKeepsFailingIsRepeatedOnlyOnFreshTags", change{"zone", "GoesBack(r) && itsTurn &&", "GoesBack(r) && (itsTurn || true) &&"}),
	without("A_HOLD_ROUSES_THE_METERED", "AHoldHasAMeteredRelayRead", change{"zone", "stale := relay.longUnasked(", "stale := relay.ages && relay.longUnasked("}),
}
