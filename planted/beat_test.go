package planted_test

// Changes to how a process speaks for its nodes.
var (
	askNoPledge    = change{"beat", "c.Holds != nil && c.Holds() &&", "c.Holds != nil &&"}
	dateByArrival  = change{"beat", "min(now, m.echo+node.AtLeast(m.held))", "now"}
	vouchForAnyAge = change{"relay/rest.go", "beat.Claim{Holds: holds, Until: until}", "beat.Claim{Holds: func() bool { return holds() || until() > 0 }}"}
	// A follower ends its pledge as it leaves the term, and its process would find that out anyway.
	keepThePledge = []change{
		{"replica/role.go", "if next != following {", "if false {"},
		{"replica/detector.go", "if term != d.leader.term {", "if false {"},
		{"replica/pledges.go", "r.Recovered() && r.log.term == term", "term > 0"},
	}
)

const noLongerTrue, noHostVouches = "beat/APledgeThatIsNoLongerTrueIsNotVouchedFor", "TheBeatNoticesWhateverBefallsANode"

var beatBugs = []bug{planting("vouch-for-an-old-reading", "Invariants", vouchForAnyAge)}

var beatRules = []rule{
	without("ASK_EACH_PLEDGE", noLongerTrue, askNoPledge),
	without("ASK_EACH_PLEDGE", "NoBeatConfirmsALeaderThatHasBeenDeposed", keepThePledge...),
	without("ASK_EACH_PLEDGE", "NoBeatVouchesForADeviceThatHasStoppedAnswering", change{"relay/rest.go", "n.stays.present.until + within", "within + 1<<60"}),
	without("ASK_EACH_PLEDGE", "ALostReportOfARestingRelayIsAskedFor", vouchForAnyAge),
	without("STIR_AT_EACH_INPUT", "../hosting/host/"+noHostVouches, change{"../hosting/host/node.go", "	n.stir()\n	n.loop.pulse.speakIfBehind()", "	n.loop.pulse.speakIfBehind()"}),
	without("STIR_AT_A_PAUSE", "../hosting/host/"+noHostVouches, change{"../hosting/host/surroundings.go", "		n.stir()\n", ""}),
	without("LAPSE_ON_TIME", "beat/APledgeEndsOnTimeThoughItsNodeIsNotStirred", change{"beat", "now >= p.lapsesAt", "false"}),
	without("ONLY_WHILE_RUNNING", "beat/NoNeighbourVouchesForANodeThatIsPausedOrGone", change{"beat", "p.isOpen() && p.claim.isTrue", "p.claim.isTrue"}),
	without("ONLY_WHILE_RUNNING", "beat/ANodeThatIsCutOffHearsNothingThroughItsNeighbours", change{"beat", "w.Open() && !w.isOpen()", "false"}),
	without("KEY_OF_THE_PLEDGE", "beat/NoPledgeOutlastsAChangeOfKeysAtEitherEnd", change{"beat", " && r.member.Config.KeyGeneration() == r.keys", ""}),
	without("ECHO_THE_QUESTION", "beat/ALateBeatShowsNothingOfTheTimeThatItWaited", dateByArrival),
	without("ENDS_FIRST", noLongerTrue, change{"beat", "	p.readEnds(m) //", "	defer p.readEnds(m) //"}),
	without("GAP_ENDS_ALL", "beat/AGapInTheListEndsEveryPledgeFromBeforeIt", change{"beat", "max(p.read, w.since) < m.from", "false"}),
	without("OVERTAKEN_TOKEN", "beat/ATokenThatABeatHasOvertakenIsRefused", change{"beat", " || t.since < with.read", ""}),
	without("KEEP_UNTIL_READ", "beat/TheEndOfAPledgeIsRepeatedUntilItIsRead", change{"beat", "own.body = own.scratch.Append(own.body[:0], &own.out)", "own.body, p.ends.ended, p.ends.at = own.scratch.Append(own.body[:0], &own.out), nil, nil"}),
	without("KEY_OF_THE_PLEDGE", "beat/AStolenKeyVouchesForNoOtherNode", change{"beat", "link.NewBeatSeal([32]byte(shared))", "link.NewBeatSeal([32]byte{31: byte(len(shared))})"}),
	without("NUMBERS_GO_ON", "beat/APairThatIsForgottenAndMetAgainRevivesNoPledge", change{"beat", "newEnds(l.next())", "newEnds(1)"}),
	without("BREAK_IS_REMEMBERED", "beat/AWatchKnowsOfABreakThatItsNodeSleptThrough", change{"beat", "p.mended = now", "p.mended = 0"}),

	// These bear only on timing, so only tests hold them.
	without("WAIT_FOR_A_LOOP", "beat/ALoopThatStallsIsWaitedForWhileItsProcessIsHeard", change{"beat", "onlyStalls := silence < usualGrace", "onlyStalls := silence < 0"}),
	without("LATENESS_OF_THE_PROCESS", "beat/TheStallsOfOneLoopDoNotPutOffTheNewsOfADeath", change{"beat", "	silence := d.remote.hear(now)", "	silence := max(node.Never, d.remote.hear(now))"}),
	without("ONE_VERDICT", "beat/ALoopThatIsBehindTakesItsNeighboursWordForADeath", change{"beat", "r.givenUp = r.givenUp || silent", "r.givenUp = silent"}),
	without("OWN_COUNT_COMES_FIRST", "../testbed/search/AZoneDoesNotGoBackToAnAgentThatMadeWayOnANeighboursFinding", change{"agent", "home == a.homing.madeWay", "false"}),
	without("FINDINGS_ARE_SHARED", "../testbed/sim/TheZonesOfAServerGoHomeOnOneCanvass", change{"beat", "f.by != m.Config.ID", "f.by == 0"}),
}
