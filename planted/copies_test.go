package planted_test

var copyRules = []rule{
	without("HIGHER_BOOT_STAYS", "OnlyOneCopyOfAFolderThatIsStartedTwiceMovesItsRelay", change{"link", "c.outranks(p.boot, boot) && !l.isGone(now, p)", "false"}),
	without("SILENT_COPY_IS_LEFT", "TheOtherCopyServesOnceOneIsStopped", change{"link", "c.outranks(p.boot, boot) && !l.isGone(now, p)", "c.outranks(p.boot, boot)"}),
	without("UNFIT_COPY_IS_LEFT", "TheOtherCopyServesIfOneCannotReachTheRelay", change{"link", "p.copies.unfit = p.boot", ""}),
	without("OUTWAIT_THE_COPY", "ACopyIsNotBelievedWhileTheOtherMayStillMoveTheRelay", change{"link", "leastClock < c.writesUntil", "false"}),
	without("NO_GRANT_WHILE_LEAVING", "link/ACopyThatIsBeingLeftIsSentNothing", change{"link", "return now < p.copies.withheldUntil", "return false"}),
	without("NEW_COPY_WAITS", "ACopyThatStartsBesideAFrozenOneWaitsOutItsMove", change{"relay", "g.Outwait > 0 && (", "false && ("}),
	without("SPARE_THAT_HAS_RUN_WAITS", "ASpareThatHasRunBeforeWaitsOutAFrozenCopysMove", change{"relay", " || g.EarlierPost != c.post", ""}),
	without("UNGRANTED_COPY_HANGS_UP", "ACopyWithNoGrantsLeavesTheRelayUntilItsNext", change{"relay", "c.displaced = true", ""}),
	without("REFUSED_COPY_IS_TOLD", "TheCopyThatItsAgentsRefuseHangsUp", change{"link", "challenge.displaces = true", ""}),
	without("FOLDER_KEEPS_A_REMOVED_STANDBY", "ANewLogWaitsOutARemovedStandbyThatTheFirstNodeNeverHeardOf", change{"zone", "g.Unknown && c.hadStandby(r)", "false"}),
}
