package planted_test

var neverBusy = change{"relay", "awaitsAnswer := word.Reading > 0 &&", "awaitsAnswer := false &&"}

var neverRest = change{"relay", "p.inARow >= mostInARow", "false"}

var reachBugs = []bug{
	planting("ask-a-slow-relay-without-end", "Invariants", neverBusy, neverRest),
	planting("give-a-slow-relay-no-rest", "Invariants", neverRest),
}

var reachRules = []rule{
	without("SILENCE_IS_THE_LINKS", "ASlowRelaysSilenceIsNoticedAsSoonAsAnother", change{"peer", "min(c.write, QuickWrite)", "c.write"}),
	without("LEADER_WAITS_FOR_A_READING", "ASlowRelayIsReadNoMoreOftenThanAQuickOne", neverBusy),
	without("REST_AFTER_A_RUN", "ASlowRelayIsNotReadWithoutPauseWhileItsAnswersAreLost", neverRest),
	without("AN_OVERDUE_READING_IS_SILENCE", "ASlowRelayThatStopsAnsweringIsSoonSilent", change{"peer", "if word.Overdue {", "if false {"}),
	without("TWO_WRITES_FIT_A_LEASE", "ASlowRelayWhoseWritesTakeThreeTripsIsNotWornOut", change{"relay", " && 2*took <= s.leaseRoom()", ""}),
	without("SLOW_NODE_SAYS_SO", "ANodeThatWaitsForItsDeviceIsNotSilentUntilItsLinkIs", change{"relay", ":= n.reassured.askedAgain && ", ":= false && "}),
	without("INSIST_ON_A_LOSSY_LINK", "AWithdrawnTieIsSoonHomeOnALossyNetwork", change{"link", "p.seen.gaps() > 1", "false"}),
	without("FOLLOWER_PROBES", "link/AMeteredNodeThatHasBeenFollowedKeepsKnockingAtItsOtherPeers", change{"link/follow.go", "l.seal(p, p.probe(now), nil)", ""}),
	without("KNOCK_ON_AFTER_A_PROBE", "link/AMeteredNodeThatHasBeenFollowedKeepsKnockingAtItsOtherPeers", change{"link", "unsureUntil = now + longestMeteredGap", "unsureUntil = 0"}),
	without("LEADER_ASKS_THEM_TOO", "ALeaderStaysForAnAPIThatSpeaksOnlyWhenAsked", change{"agent", "%askOperatorsEvery == 1", "%askOperatorsEvery == 1 && c.stage == helping"}),
	without("RELAYS_THEN_APIS_THEN_SITES", "TheLeaderIsOneThatReachesTheRelaysThenTheAPIsThenTheSites",
		change{"agent", "return cmp.Or(\n", "return own.compare(other, sites) >= 0 && cmp.Or(\n"}),
	without("HEIR_HEARS_THEM_AGAIN", "ALeaderStaysForAnAPIThatFallsSilentBeforeItsEcho", change{"agent", "a.operatorsSince(c.named-1) < call.Operators", "false"}),
}
