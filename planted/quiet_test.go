package planted_test

var (
	routineTooSoon  = change{"zone", "return relay.report.Answered >= relay.wanted\n", "return relay.number > relay.wanted\n"}
	neverReadAfresh = change{"relay", "return s.spec.Quiet() && g.Routine", "return s.spec.Quiet()"}
	newLeaderSpares = change{"zone", "needsReading || !relay.ages || !relay.Answered {", "needsReading || !relay.ages && relay.Answered {"}
	deafToEvents    = change{"relay", "Changed(node.Time) { n.state.stale = true }", "Changed(node.Time) { n.state.stale = n.state.stale || !n.spec.Quiet() }"}
	ageOfTheAnswer  = change{"relay", "n.stayKnown = g.Stay", "n.stayKnown, n.stays.present.until = g.Stay, now"}
)

var quietBugs = []bug{
	planting("never-read-a-quiet-relay-afresh", "Invariants", neverReadAfresh),
	planting("routine-before-a-reading-is-answered", "Invariants", routineTooSoon),
	planting("new-leader-spares-a-quiet-relay", "Invariants", newLeaderSpares),
	planting("ignore-a-quiet-relays-events", "Invariants", deafToEvents),
	planting("date-a-quiet-reading-by-its-answer", "Invariants", ageOfTheAnswer),
}

var quietRules = []rule{
	without("ROUTINE_ONLY_ONCE_ANSWERED", "ALostGrantLeavesNoQuietRelayUnread", routineTooSoon),
	without("OTHER_GRANTS_READ", "NoSwitchClosesOnAQuietRelaysOldReading", neverReadAfresh),
	without("NEW_LEADER_WANTS_A_READING", "APersonWhoseEventIsLostIsFoundByTheNextPollOrLeader", newLeaderSpares),
	without("ROUTINE_SPARES_THE_RELAY", "AQuietRelayIsReadOnlyAtItsPolls", change{"relay", "return s.spec.Quiet() && g.Routine", "return false"}),
	without("NODE_POLLS", "AQuietRelaysAgeIsTrueAndItsSilenceIsNoticedInAMinute", change{"relay", "longest := s.spec.Watch", "longest := time.Hour"}),
	without("EVENT_BRINGS_A_READING", "APersonAtAQuietRelayIsSeenAtOnce", deafToEvents),
	without("AGE_IS_THE_READINGS", "AQuietRelaysAgeIsTrueAndItsSilenceIsNoticedInAMinute", ageOfTheAnswer),
	without("MISSED_ENDS_THE_STAY", "relay/AQuietRelaysStayLastsOnlyWhileNothingIsMissed", change{"relay", " && !gap{s, a.Reading}.unwatched()", ""}),
	without("AN_OCCASION_ROUSES", "AnOrderOrAHoldWakesEveryQuietRelayAtOnce", change{"zone", "if present == le.occasion {", "if true {"}),
	without("A_REPEATED_HOLD_ROUSES", "ARepeatedHoldConfirmsNoOldReading", change{"zone", "d.holdsAsked++", ""}),
	without("RELEASE_AWAITS_READINGS", "AReleaseWaitsUntilEveryQuietRelayHasBeenRead", change{"zone", "needsTurn && !allRoused(pe.leases.relays)", "false"}),
	without("ASIDE_AWAITS_NO_READING", "AReleasedRelayStopsReclosingBeforeTheQuietOnesHaveBeenRead", change{"zone", "needsTurn && !allRoused", "!allRoused"}),
	without("A_MOVE_REPLACES_A_QUESTION", "ASlowRecloserThatIsReleasedStepsAsideWithinOneAnswer", change{"zone", "!pins{le}.interrupts(r)", "true"}),
	without("LEAVING_BRINGS_A_READING", "APersonWhoLeavesDuringAReadingIsSeenToHaveLeft", change{"relay", " || a.Reading.Local)", ")"}),
	without("LEAVING_AWAITS_TAGS", "EveryEndOfAFastTripWaitsForAQuietRelaysTag", change{"zone", "c.limitEnds() && !allRoused(mo.leases.relays)", "false"}),
	without("TAG_STOPS_THE_NEXT_STEP", "EveryEndOfAFastTripWaitsForAQuietRelaysTag", change{"zone", "return turnsRound || (c.limitEnds()", "return !turnsRound && (c.limitEnds()"}),
	without("AN_END_ROUSES_ALL", "EveryEndOfAFastTripWaitsForAQuietRelaysTag", change{"zone", "stale || (restores && mayBeQuiet)", "stale || (restores && mayBeQuiet && !relay.ages)"}),
	without("NEW_LEADER_AWAITS_TAGS", "EveryEndOfAFastTripWaitsForAQuietRelaysTag", change{"zone", "mayBeQuiet := relay.ages || !relay.Answered", "mayBeQuiet := relay.ages"}),
	without("PERMIT_AWAITS_READINGS", "NoSwitchClosesOnAQuietRelaysOldReading", change{"zone", "relay.ageing() && now-relay.freshAt", "relay.metered && now-relay.freshAt"}),
	without("EVENTS_WATCH_A_PERSON", "AQuietRelayIsReleasedLongAfterItsPersonHasLeft", change{"relay", "s.distance())) || s.followed(now, a)", "s.distance()))"}),
}
