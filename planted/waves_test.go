package planted_test

// Changes to the shortcuts by which a change of mode saves time.
var (
	closeOnTheAnswer    = change{"switchgear", "if !z.away() || !z.all", "if !z.all"}
	narrowUnderARepeat  = change{"switching", " && step != p.sure", ""}
	stepAheadOutOfTurn  = change{"zone", "le.modes.stepUnder(r, c, phase)", "offer{group: c.Groups[r], from: relay.report.Group, step: true}"}
	overtakeAny         = change{"zone", "g.yields = idle && ", "g.yields = g.certificate != nil && "}
	stepWithoutMajority = []change{
		{"relay", "if len(all) < node.Majority(agents) {", "if false {"},
		{"relay", " && c.Verify(n.cfg.Keys, n.cfg.Plan, n.leader.Zone, n.spec.Agents)", ""},
	}
)

var waveBugs = []bug{
	planting("close-on-the-answer-to-a-roll", "P1", closeOnTheAnswer),
	planting("refusal-hides-a-repeat", "P1|Invariants", narrowUnderARepeat),
	planting("step-ahead-out-of-turn", "P1", stepAheadOutOfTurn),
	planting("overtake-any-epoch", "P1|P2|P3|P7|Invariants|Convergence", overtakeAny),
}

var waveRules = []rule{
	without("ANSWER_RUNS_OUT", "AnEarlyAnswerRunsOutWhileTheRelaysMove", change{"switchgear", "case answered && now > z.answerEnds():", "case false:"}),
	without("ANSWER_IS_NO_PERMIT", "AnEarlyAnswerIsNoPermit", closeOnTheAnswer),
	without("REPEAT_NEEDS_STEP", "switching/OnlyAnAnswerThatShowsTheStepOutrunsItsRepeat", narrowUnderARepeat),
	without("STEP_AWAITS_MAJORITY", "AStepThatNoFollowerSignsMovesNothing", stepWithoutMajority...),
	without("AHEAD_NEEDS_THREE", "AStepGoesAheadOnlyAmongThreeDistantAgents", change{"replica", "return r.agents == 3", "return true"}),
	without("ORDER_OVERTAKES", "AnOrderOvertakesAnEpochThatOnlySavesStatuses", change{"zone", "return d.log.yields && ", "return false && "}),
	without("OVERTAKER_BRINGS_BOTH", "AnOrderDoesNotWaitForTheEntryThatItOvertakesToArrive", change{"replica", "\tif overtakes {", "\tif false {"}),
	without("OVERTAKE_ONLY_IDLE", "AnOrderWaitsForAnEpochThatMovesARelay", overtakeAny),
	without("OVERTAKE_AMONG_THREE", "AmongFiveAgentsNoEpochIsOvertaken", change{"zone", " && d.zone.Agents == 3", ""}),
	without("OVERTAKER_CARRIES", "zone/AnEntryHasTheStatusesOfTheOneThatItOvertakes", change{"zone", "if si.log.yields {", "if false {"}),
	without("COUNTDOWN_KEEPS_ITS_PLACE", "zone/AnEntryWithACountdownIsNotOvertaken", change{"zone", " && entry.Countdowns == ledger.Countdowns{}", ""}),
	without("READ_AFTER_GRANT", "AMoveRestsOnAReadingMadeAfterItsGrant", change{"relay", " || n.look != justLooked", ""}),
	without("SECOND_WAITS_FOR_W", "ARecloserThatIsTurnedRoundWaitsOnlyUntilItsStepBackCannotLand", change{"relay", "a.AcceptedAt+node.AtMost(s.spec.WriteBound)", "a.AcceptedAt"}),
	without("W_FROM_THE_ACCEPTANCE", "ARecloserThatIsTurnedRoundWaitsOnlyUntilItsStepBackCannotLand", change{"relay", "if a.AcceptedAt != 0 {", "if false {"}),
	without("READ_DURING_THE_WAIT", "relay/ASlowRelayIsReadAsTheWaitForItsLastSelectionEnds", change{"relay", ".armsAt(fire) - s.usualReading()", ".armsAt(fire)"}),
	without("READ_AGAIN_IF_EARLY", "relay/ASlowRelayIsReadAsTheWaitForItsLastSelectionEnds", change{"relay", "case now < armsAt || ", "case "}),
	without("ARM_DURING_THE_WAIT", "ATurnedRecloserIsArmedDuringTheWaitAndWrittenAfterIt", change{"relay", "f.selectable - min(f.arming, f.usualReading())", "f.selectable"}),
	without("ARMED_WRITE_WAITS", "ATurnedRecloserIsArmedDuringTheWaitAndWrittenAfterIt", change{"relay", "now < f.selectable && f.arming > 0", "false"}),
	without("READ_AFTER_STORE", "AChoiceMadeWhileAMoveIsBeingStoredStays", change{"relay", "\t\tn.look = lookAfterStore\n", ""}),
	without("STORE_AFTER_GRANT", "AStepThatOnlyWentAheadHidesNoPerson", change{"relay", "n.ahead.grant = body", "n.ahead.grant = body\nn.announce(now, body.Group)"}),
}
