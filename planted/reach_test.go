package planted_test

var reachRules = []rule{
	without("SILENCE_IS_THE_LINKS", "ASlowRelaysSilenceIsNoticedAsSoonAsAnother", change{"peer", "min(c.write, QuickWrite)", "c.write"}),
	without("SLOW_NODE_SAYS_SO", "ANodeThatWaitsForItsDeviceIsNotSilentUntilItsLinkIs", change{"relay", "if n.askedAgain && ", "if false && "}),
	without("FOLLOWER_PROBES", "link/AMeteredNodeThatHasBeenFollowedKeepsKnockingAtItsOtherPeers", change{"link/follow.go", "l.seal(p, p.probe(now), nil)", ""}),
	without("KNOCK_ON_AFTER_A_PROBE", "link/AMeteredNodeThatHasBeenFollowedKeepsKnockingAtItsOtherPeers", change{"link", "unsureUntil = now + longestMeteredGap", "unsureUntil = 0"}),
	without("LEADER_ASKS_THEM_TOO", "ALeaderStaysForAnAPIThatSpeaksOnlyWhenAsked", change{"agent", "%askOperatorsEvery == 1", "%askOperatorsEvery == 1 && c.stage == helping"}),
	without("HEIR_HEARS_THEM_AGAIN", "ALeaderStaysForAnAPIThatFallsSilentBeforeItsEcho", change{"agent", "a.operatorsSince(c.named-1) < call.Operators", "false"}),
}
