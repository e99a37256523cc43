package planted_test

// Changes to protocol/replica.
var (
	noLeaderAnswers = change{"replica", " && leaderTerm == countedTerm,", ","}
	noWindow        = change{"replica", " && m.SentAfter > rec.started+node.AtMost(campaignWindow),", ","}
	ackBeforeSync   = change{"replica", "if w.idle() {\n\t\tr.deliver", "if w.idle() || !r.Leads() && r.lead != 0 {\n\t\tr.deliver"}
	keepOwnLog      = change{"replica", "if a.state.MoreUpToDate(best) {", "if false {"}
	// askNoWitness takes away another, which has a zone wait when a relay's node knows more than the disks.
	askNoWitness = change{"replica", "t.running || r.witnessed(now, t.best)", "true"}
	// logNoLineage takes away its second chance.
	logNoLineage = change{"replica", "s.asFound && !borneOut", "s.asFound && !borneOut && false"}
)

var replicaBugs = []bug{
	planting("acknowledge-before-the-sync", "P2", ackBeforeSync),
	planting("leader-signs-before-its-sync", "P2", change{"replica", "outrun: node.Never}", "outrun: node.Never}\n\tr.collect(now, r.cfg.ID, c.Epoch, r.sign(now, c.Epoch, c.Term))"}),
	planting("relays-need-the-leaders-signature", "Convergence", change{"node", "return len(c.Signatures) >= Majority(agents)", "return len(c.Signatures) >= Majority(agents) && c.SignedBy(c.Leader)"}),
	planting("ignore-a-failed-sync", "P2", change{"replica", "if w.failing {", "if w.failing = false; w.failing {"}, askNoWitness, logNoLineage),
	planting("elect-only-unanimously", "Convergence", change{"replica", "switch majority := node.Majority(r.agents); {", "switch majority := r.agents; {"}),
	planting("vote-after-a-wipe", "P[23]", change{"replica", "case t.everyone && !t.unbegun ||", "case !t.best.IsBlank() ||"}, askNoWitness, logNoLineage),
	planting("keep-any-log-on-recovery", "P[23]", change{"replica", "if a.state.MoreUpToDate(best) {", "if best.IsBlank() {"}, askNoWitness, logNoLineage),
	planting("keep-own-log-on-recovery", "P2", change{"replica", "if a.state.MoreUpToDate(best) {", "if a.state.MoreUpToDate(best) && r.promise.awaits(a.state) {"}, askNoWitness, logNoLineage),
	planting("take-a-strangers-disk", "P[23]", change{"replica", " && owner.Disowns(r.label) {", " && false {"}),
}

var replicaRules = []rule{
	without("RECOVER_AT_START", "replica/AnAgentVotesOnlyOnceItHasRecovered", change{"replica", "\tfor i := range agents {\n\t\tif i != cfg", "\tr.startRaft(now)\n\tfor i := range agents {\n\t\tif i != cfg"}),
	without("ALL_THE_OTHERS", "replica/RecoveryWaitsForTheLastOfTheOthers", change{"replica", "answered == len(r.others),", "answered >= len(r.others)-1,"}),
	without("ONE_CUT", "replica/ANewBootVoidsEveryEarlierAnswer", change{"replica", "clear(rec.answers)", ""}),
	without("ONE_CUT", "replica/ANewBootVoidsEveryEarlierAnswer", change{"replica", " || m.SentAfter < rec.met", ""}),
	without("RECOVERED_MAJORITY", "replica/OnlyRecoveredAgentsMakeAMajority", change{"replica", "counts: body.Recovered &&", "counts:"}),
	without("LEADER_ANSWERS", "replica/AMajorityMustHaveTheLeaderOfItsHighestTerm", noLeaderAnswers),
	without("CAMPAIGN_WINDOW", "replica/AMajorityMustAnswerAfterOldCampaignsHaveRunOut", noWindow),
	without("CAMPAIGN_WINDOW", "replica/AVoteFromAfterTheWindowDoesNotCount", change{"replica", "now-campaignWindow > v.sentAfter", "false"}),
	without("AGE_FROM_SENDING", "replica/AVoteFromAfterTheWindowDoesNotCount", change{"replica", "r.countVote(now, m, from.SentAfter)", "r.countVote(now, m, now)"}),
	without("RECENT_TOGETHER", "replica/AVoteThatHasGrownOldIsAskedForAgain", change{"replica", "now-campaignWindow > v.sentAfter", "v.answer == m && now-campaignWindow > v.sentAfter"}),
	without("ASK_AGAIN", "replica/AVoteThatHasGrownOldIsAskedForAgain", change{"replica", "r.deliver(now, repeats)", ""}),
	without("LEADER_AND_WINDOW", "replica/AMajorityMustHaveTheLeaderOfItsHighestTerm", noLeaderAnswers, noWindow),
	without("ADOPT_LOG", "replica/RecoveryAdoptsTheLongestLog", keepOwnLog),
	without("ADOPT_TERM", "replica/RecoveryAdoptsTheHighestTerm", change{"replica", "term = max(term, a.state.Term)", ""}),
	without("NO_VOTE_IN_TERM", "replica/AnAgentDoesNotVoteInTheTermThatItRecovers", change{"replica", "d.Vote = term, r.id", "d.Vote = term, 0"}),
	without("FRESH_VOTES", "replica/AVoteFromBeforeTheCampaignDoesNotCount", change{"replica", "from.SentAfter < r.election.campaigned", "false"}),
	without("SYNC_FIRST", "replica/AnEntryIsSignedOnlyOnceItIsOnDisk", ackBeforeSync),
	without("SIGN_IN_TERM", "replica/AnEntryIsSignedOnlyInItsOwnTerm",
		change{"replica", "if term != r.log.term ||", "if"}, change{"replica", " || entries[0].GetTerm() != l.term", ""}),
	without("MAJORITY_SIGNS", "replica/ALeaderIsNoPartOfTheMajorityUntilItsDiskHasTheEntry", change{"replica", "return len(f.Certificate.Signatures) >=", "return 1+len(f.Followers) >="}),
	without("ANSWER_FROM_MEMORY", "replica/ASignerThatHasLostItsDiskIsGivenTheEntryInFlight",
		change{"replica", "codec.Append(nil, r.log.durable().Compact())}", "codec.Append(nil, &durable.Log{Term: r.log.term, Index: r.log.applied, LogTerm: r.log.termAt(r.log.applied)})}"}),
	without("LEADER_SIGNS_OR_GATHERS", "ARelayCompletesOnlyWhatItsLeaderHasSigned", change{"relay", " && c.SignedBy(c.Leader)", ""}),
	without("LEADER_GATHERS_FIRST", "ARelayDoesNotCompleteATermsFirstCertificate", change{"relay/complete.go", " && c.Term == n.leader.Term", ""}),
	without("LEADER_ACKNOWLEDGES", "ACertificateThatOnlyRelaysHoldSavesNothing", change{"zone", "entry.Put(s.status)", "entry.Put(s.status)\n\t\t\ts.saved, s.replyDue = s.status, true"}),
	without("DISTRUST_COPIES", "DistrustedDisksCountAsLostButKeepTheirHolds", change{"replica", " && !distrusted", ""}),
	without("ASK_WITNESSES", "AZoneWhoseDisksAreAllPutBackWaitsIfOneWitnessRemembers", askNoWitness),
	without("END_IN_LOG", "ALateWitnessIsJudgedByTheLog", change{"ledger", "return r.FoundAt != 0 && seen.Epoch > r.FoundAt", "return false"}),
	without("EVERY_REIGN_IN_LOG", "ALateWitnessIsJudgedByTheLog", change{"ledger", "return slices.ContainsFunc(l, ", "return slices.ContainsFunc(l[:min(1, len(l))], "}),
	without("REIGN_NAMES_BOOT", "ALateWitnessIsJudgedByTheLog", change{"ledger", "seen.Boot != 0 && seen.Boot != r.Boot", "false"}),
	without("WITNESS_TELLS_BEFORE", "ALateWitnessThatMeetsItsLeaderFirstStillShowsALoss", change{"replica", " || s.lineage.Lacks(known.Before)", ""}),
	without("ANSWER_AWAITS_WITNESS", "../systemtest/failures/OldDisksAreSeenAfterABlackoutAtTheInstantOfAHoldsAnswer", change{"zone", "case w.anyKeeps(epoch, suffices):", "case true:"}),
	without("API_IS_THE_LAST_WITNESS", "../systemtest/failures/OldDisksAreSeenAfterABlackoutThoughEveryRelayWasSilent", change{"../hosting/control", "return len(kept) > 0 && <-kept", "return true"}),
	without("WITNESS_AWAITS_ITS_WRITE", "AnEpochIsCalledKeptOnlyOnceARelaysDiskHasIt", change{"relay", "memory.Last() >= k.write", "true"}),
	without("ONLY_A_MAJORITY_RUNS", "TwoOldDisksDoNotRecoverFromAThirdThatMissedAHold", change{"replica", "recovered >= node.Majority(r.agents)", "recovered > 0"}, logNoLineage),
}
