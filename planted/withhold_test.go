package planted_test

// No safety rests on when a message is sent, so only tests hold these rules.
var withholdRules = []rule{
	without("URGENT_GOES_TO_ALL", "AnOrderAHoldAndAMoveReachTheThirdAgentAtOnce", change{"replica", "spared = spared && idle", ""}),
	without("LATE_CERTIFICATE_SENDS_WITHHELD", "TheThirdAgentStandsInForASlowPartner", change{"replica", "g.proposed+beat.RepairAfter(t.trip)", "node.Never"}),
	without("WITHHOLD_ONLY_IF_PROMPT", "ASlowPartnerDelaysOnlyOneEpoch", change{"replica", "ownDisk && itsDisk && itsLink", "ownDisk || itsDisk || itsLink"}),
	without("HEARTBEAT_SENDS_WITHHELD", "TheThirdAgentIsNeverFarBehind", change{"replica", "g.withholding.send(now)\n\t\tr.raft.Tick()", "r.raft.Tick()"}),
	without("WITHHELD_RUN_ENDS", "TheThirdAgentIsNeverFarBehind", change{"replica", " || w.isFull(now)", ""}),
	without("HANDOVER_SENDS_WITHHELD", "replica/AHandoverFirstSendsWhatWasWithheld", change{"replica", "r.leaderState.withholding.send(now)", ""}),
	without("SUCCESSOR_GETS_ALL", "OnlyABusyZonesThirdAgentGetsEpochsTogether", change{"replica", "successor, third = third, successor", ""}),
	without("WITHHELD_COUNTS_AS_STORED", "replica/AnAgentKeepsUpUntilItFailsToStoreWhatWasWithheld", change{"replica", "if w.isFrom(agent) {", "if false {"}),
	without("LONGEST_TICK_LASTS", "pace/TheLongestTickDoesNotEndForTheLoadThatItSaves", change{"pace", " || (l.longest && load >= easedLoad)", ""}),
	without("LONGEST_TICK_ENDS", "pace/TheLongestTickEndsOnceTheLoadHasEased", change{"pace", "l.longest && load >= easedLoad", "l.longest"}),
	without("LATE_ANSWER_ALERTS", "ARiseAlertsABusyZonesFollowersOnlyIfItsAnswerIsLate", change{"site", "if now >= due() {", "if now >= due() && !p.isBusy(now) {"}),
}
