package planted_test

// No safety rests on when a message is sent, so only tests hold these rules.
var withholdRules = []rule{
	without("URGENT_GOES_TO_ALL", "AnOrderAHoldAndAMoveReachTheThirdAgentAtOnce", change{"replica", "urgent = r.log.last()\n\tr.sendWithheld(now)", "urgent = r.log.last()"}),
	without("LATE_CERTIFICATE_SENDS_WITHHELD", "TheThirdAgentStandsInForASlowPartner", change{"replica", "r.sendWithheldIfLate(now), ", ""}),
	without("WITHHOLD_ONLY_IF_PROMPT", "ASlowPartnerDelaysOnlyOneEpoch", change{"replica", "ownDisk && itsDisk && itsLink", "ownDisk || itsDisk || itsLink"}),
	without("HEARTBEAT_SENDS_WITHHELD", "TheThirdAgentIsNeverFarBehind", change{"replica", "r.sendWithheld(now)\n\t\tr.raft.Tick()", "r.raft.Tick()"}),
	without("WITHHELD_RUN_ENDS", "TheThirdAgentIsNeverFarBehind", change{"replica", " || g.withheld.isFull(now)", ""}),
	without("HANDOVER_SENDS_WITHHELD", "replica/AHandoverFirstSendsWhatWasWithheld", change{"replica", "r.sendWithheld(now)\n\tr.become(handingOver)", "r.become(handingOver)"}),
	without("SUCCESSOR_GETS_ALL", "OnlyABusyZonesThirdAgentGetsEpochsTogether", change{"replica", "successor, third = third, successor", ""}),
	without("WITHHELD_COUNTS_AS_STORED", "replica/AnAgentKeepsUpUntilItFailsToStoreWhatWasWithheld", change{"replica", "r.countedMatch(agent)+", "matchOf(r.raft, raftID(agent))+"}),
	without("LATE_ANSWER_ALERTS", "ARiseAlertsABusyZonesFollowersOnlyIfItsAnswerIsLate", change{"site", "if now >= due() {", "if now >= due() && !p.isBusy(now) {"}),
}
