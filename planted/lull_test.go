package planted_test

var lullPastItsTick = []change{{"zone", "u.pace.TickEnd(u.alarm.At()),", "now+30*watchfulFor,"}, {"zone", "u.pace.TickEnd(now+1), ", ""}}

// No safety rests on when a leader acts, so only tests hold most of the rules of a lull.
var lullRules = []rule{
	without("LULL_ENDS_WITH_ITS_TICK", "APollIsPutOffButNotPastItsTick", lullPastItsTick...),
	without("NEWS_ENDS_A_LULL", "APersonAtARelayEndsALull", change{"zone", "u.until, u.watchfulUntil = 0, now+watchfulFor", "_ = now"}),
	without("WATCHFUL_AFTER_NEWS", "WhatNewsCallsForWaitsForNoTick", change{"zone", " || now < u.watchfulUntil", ""}),
	without("LULL_ONLY_AT_REST", "ARenewalWaitsForNoTick", change{"zone", " || !u.atRest() {", " {"}),
	without("LULL_ENDS_FOR_A_TIMED_ORDER", "AnOrdersTimeEndsALull", change{"zone", "u.timetable.ordersDue, ", ""}),
	without("SITES_ARE_ANSWERED_IN_A_LULL", "ASiteIsAnsweredInALull", change{"zone", "u.sites.tend(now, u.pace.IdleEpochAt())", ""}),
	without("SHORT_ONLY_AFTER_ERRANDS", "NewsThatComesWithAnErrandMakesAWholeStep", change{"agent", "isErrand := false", "isErrand := true"}),
	without("SHORT_ONLY_BEFORE_THE_ALARM", "ErrandsPutOffNothingThatIsDue", change{"agent", " && now < e.wholeAt", ""}),
	without("SHORT_ONLY_IF_NO_MORE_THAN_READS_WAIT", "AConfirmationThatMoreThanReadsWaitForMakesAWholeStep", change{"replica", "g.wanted <= g.confirmed && g.hasMajority", "g.hasMajority"}),
	without("HURRY_IN_A_LULL_MAKES_A_WHOLE_STEP", "AReadInAHurryEndsALullAndIsAnsweredAfterAWholeStep", change{"zone", "return l.lull.cutShort || ", "return "}),
}
