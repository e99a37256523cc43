package planted_test

// Changes to the smaller packages, and to the plan and the device models.
var (
	followAnyTerm  = change{"node", `if term > a.Term && term >= cfg.Memory.Get(a.fact("last_term")) &&`, "if term != a.Term &&"}
	followAtAnyAge = change{"link", " && now-h.sentAfter(now) <= freshWithin", ""}
	probeTheRoute  = change{"link", "l.replying = l.elsewhere(p)", "l.replying = l.elsewhere(p) && !h.probe"}
	noDrift        = change{"node", "d - d/49 }\n\n// AtMost is the most that d on one clock can be on another.\nfunc AtMost(d time.Duration) time.Duration { return d + d/49 }", "d }\nfunc AtMost(d time.Duration) time.Duration { return d }"}
)

var otherBugs = []bug{
	planting("drop-a-large-state", "Convergence", change{"link", "maxParts = 1 << 13", "maxParts = 74"},
		change{"replica", "asked.Fetch == 0 || len(reply.State) <= link.LeastPortion", "true"}),
	planting("switch-during-a-pickup", "P5", change{"../testbed/model", "(r.blocked() || group < 1", "(group < 1"}),
	planting("fall-back-during-a-pickup", "P5", change{"../testbed/model", "r.spec.Heartbeat + r.spec.FallbackDelay", "r.spec.Heartbeat"}),
	planting("no-allowance-for-a-slow-clock", "P4", change{"../planning/plan", "LongestLease = 4900", "LongestLease = 5000"}),
	planting("no-allowance-for-drift", "Invariants", noDrift),
	planting("boot-within-the-timeout", "P1|Invariants", change{"../testbed/world", "Boot: planned.Boot", "Boot: planned.Boot / 10"}, anyBootTime),
	planting("power-up-on-a-leased-group", "P[14]|Invariants", change{"../testbed/world", "Boot: planned.Boot", "KeepsGroup: true, Boot: planned.Boot"}, powerUpAnywhere),
	planting("begin-at-the-old-epoch", "P[23]|Convergence", change{"operator", "b.Origin.Add(now))", "b.Origin.Add(0*now))"},
		change{"operator", "return known + leap + clock%leap", "return wire.MaxBase"}), // the leap would make up for it
	planting("bypass-drops-the-waits", "P1", change{"../planning/plan", "own = slices.Concat(own, after)", "own = nil"}),
	planting("one-last-order-for-all", "Invariants", change{"ledger", "if i := slices.IndexFunc(orders, func(o Order) bool { return o.Boot == boot }); i >= 0 {", "if i := len(orders) - 1; i >= 0 && orders[i].Boot == boot {"}),
	planting("follow-an-old-datagram", "Run", followAtAnyAge),
	planting("probe-the-old-address", "Run|Convergence", probeTheRoute),
	planting("store-the-term-of-a-save-later", "Invariants", change{"site", "s.cfg.Memory.StoreNotes()", ""}),
	planting("put-off-without-end", "P4|Convergence", change{"pace", "within(max(at, z.lane.after(z.proposed)), z.unproposed, longestHold)", "max(at, z.proposed+1000*z.lane.tick)"}),
	planting("lull-outlasts-its-tick", "P4|Convergence", lullPastItsTick...),
	planting("take-heard-for-saved", "P2", change{"zone", "grant.Heard, grant.Wait = s.putOff,", "grant.Saved, grant.Wait = s.putOff,"}),
	planting("follow-any-term", "P1|Convergence", followAnyTerm),
}

var otherRules = []rule{
	without("LATE_LEASE_IS_LOST", "ALateReportOfALeaseThatHasEndedInventsNoPersonAndKeepsItsTag", change{"zone", "if predatesChange(le, m, r, report) {", "if false {"}),
	without("LATER_LEASE_COUNTS", "zone/ALeasedGroupIsAstrayOnlyInAReportFromAfterTheChangeOpened", change{"zone", "m.SentAfter >= le.modes.phased", "false"}),
	without("LATE_TAG_COUNTS", "ALateReportOfALeaseThatHasEndedInventsNoPersonAndKeepsItsTag", change{"zone", "Tagged: report.Tagged, Unsure: true", "Unsure: true"}),
	without("SEALED_TO_BOOT", "link/APreviousLifeIsNeverHeardAgain", change{"link", "if h.toBoot != l.cfg.Boot ||", "if h.toBoot == 0 ||"}),
	without("KNOCK_MOVES_NOTHING", "link/NoCopyMovesARoute", change{"link", "l.reply(p, p.probe(now))", "l.cfg.Routes.Follow(p.id)"}),
	without("FOLLOW_THIS_BOOT", "link/NoCopyMovesARoute", change{"link", "if h.toBoot != l.cfg.Boot ||", "if h.toBoot == 0 ||"}),
	without("FOLLOW_THE_NEWEST", "link/NoCopyMovesARoute", change{"link", "\t\tl.follow(now, p, h)\n\t}", "\t}\n\tl.follow(now, p, h)"}),
	without("FOLLOW_THE_FRESH", "link/NoCopyMovesARoute", followAtAnyAge),
	without("REPLY_TO_THE_SOURCE", "link/AKnockFromANewAddressBringsTheRouteThere", probeTheRoute),
	without("FENCED_STOPS_PERMITS", "NoSwitchClosesOnAMeteredGatewaysOldWord", change{"zone", "return relay.ageing() && now-relay.freshAt > idlePeriod", "return false"}),
	without("RELAY_FOLLOWS_TERM", "ARelayObeysOnlyItsNewestLeader", followAnyTerm),
	without("SITE_FOLLOWS_TERM", "ASiteObeysOnlyItsNewestLeader", followAnyTerm),
	without("DRIFT_ALLOWANCE", "node/BoundsCoverOneFastAndOneSlowClock", noDrift),
	without("SWITCH_FOLLOWS_TERM", "ASwitchObeysOnlyItsNewestLeader", followAnyTerm),
	without("TERM_STORED_WHEN_USED", "ATermIsStoredAsSoonAsANodeActsOnIt", change{"relay", "n.cfg.Memory.StoreNotes()", ""}),
	without("TERM_STORED_WHEN_USED", "ATermIsStoredAsSoonAsANodeActsOnIt", change{"site", "s.cfg.Memory.StoreNotes()", ""}),
	without("TERM_STORED_SOON", "AQuietTermIsStoredLateButShowsOldDisksAfterABlackout", change{"node", "a.storeAt != 0 && now >= a.storeAt {\n\t\tcfg.Memory.StoreNotes()", "a.storeAt != 0 && now >= a.storeAt {"}),
	without("NEW_LOG_STORED_AT_ONCE", "ANewLogsTermIsStoredAtOnce", change{"node", " && term < a.Term+nextTerms", ""}),
	without("DROP_OLD_BOOT", "link/APreviousLifeIsNeverHeardAgain", change{"link", " || newBoot && p.boot != 0 && h.echo <= p.met", ""}),
}
