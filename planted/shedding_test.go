package planted_test

var neverWeigh = change{"agent", " && replica.CouldRelieveLeader(a.replica, c.started)", ""}

var sheddingRules = []rule{
	without("HEIR_HAS_ROOM", "NothingMovesWhileAllServersAreAboutAsFull", change{"beat", "isLighter := peer.share", "isLighter := true || peer.share"}, neverWeigh),
	without("HEIR_HAS_HAD_ROOM_FOR_A_WHILE", "NothingMovesAmongFullServersThatTakeTurnsAtLookingLight", change{"beat", " && peer.usual < mostForHeir", ""}),
	without("HEIR_REACHES_AS_MUCH", "AStarvedLeaderLeavesOnlyForAFollowerThatCanDoItsJob", change{"agent", "return !outdoes(flawless, result)", "return true"}),
	without("HOME_ONLY_TO_A_LIGHT_LOOP", "AZoneGoesHomeOnlyOnceItsServerHasRoomAgain", change{"beat", "isLight := share < light", "isLight := share <= 1"}),
	without("HOME_WAITS_WHILE_SPARED", "AServerThatOnlyLooksLightIsTriedEverLessOften", change{"beat", "!isLight || w.pair.spared", "!isLight"}),
	without("ONLY_THE_FULL_BURDEN_THE_SPARED", "ABusyHeirGivesNothingBackToTheServerThatItHasRelieved", change{"beat", " && (!w.pair.spared || own >= full)", ""}),
	without("SHEDDING_BACKS_OFF", "AZoneThatFillsAnyServerMovesEverLessOften", change{"agent", "	s.tries.count(now)\n", ""}),
	without("ONLY_A_LASTING_LOAD_STARVES", "ABurstOfWorkMovesNoLeader", change{"beat", "s.lasting.share >= starvedFrom", "load >= starvedFrom"}),
	without("HEIR_NAMES_ITSELF", "ALeaderThatIsFarBehindShedsItsZoneAsSoon", change{"agent", "if id != c.Heir && id != c.asker {", "if false {"}),
	without("HEIR_TRIES_ITS_DISK", "AQuietZoneIsNotShedToAFollowerWhoseDiskHangs", change{"replica", "r.writer.proved >= since && ", ""},
		change{"agent", "replica.TryDisk(a.replica)", "_ = replica.TryDisk"}),
	without("WAITING_IS_NO_ROOM", "AFollowerThatWaitsForCoresHasNoRoom", change{"beat", "p.load+float64(m.waiting)/100", "p.load"}, neverWeigh),
	without("A_NEW_LEADER_STAYS", "TheWorkOfANewTermMovesNoLeader", change{"agent", "a.leader.Elected()+leastTerm", "0"}),
	without("TAKEOVER_COMES_FIRST", "AStarvedLeaderSeesATakeoverThrough", change{"agent", "&& silence > 0 &&", "&& false &&"}),
}
