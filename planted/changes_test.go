package planted_test

// These changes are both a rule taken out, for a test to miss, and a bug for the search to find.
var (
	ackBeforeSync         = change{"replica/disk.go", "if w.idle() {\n\t\tr.deliver", "if w.idle() || !r.leads && r.lead != 0 {\n\t\tr.deliver"}
	keepOwnLog            = change{"replica/recovery.go", "if a.state.moreUpToDate(best) {", "if false {"}
	skipStagger           = change{"switching/rule.go", "z.relays[primary].earliest - z.relays[backup].stagger", "z.relays[primary].earliest"}
	primarySlowsFirst     = change{"switching/rule.go", "if g > relay.on && !z.backupsAllow(now, t, r, g) {", "if false {"}
	forgetOldLeases       = change{"switching/zone.go", "latest: now + node.AtMost(r.Lease),", "latest: now - r.Stagger,"}
	forgetUnanswered      = change{"switching/zone.go", "return g.number <= report.Answered", "return true"}
	leaseFromReceipt      = change{"relay/node.go", "g.Stamp+min(g.Lease, n.spec.Lease)", "now+min(g.Lease, n.spec.Lease)"}
	obeyOlderGrant        = change{"relay/node.go", "g.Number <= n.newest", "g.Number == n.newest"}
	restartOnDefault      = change{"relay/state.go", "restarted: settledAt}", "restarted: longAgo}"}
	restartUnbound        = change{"site/site.go", "p.deadline = now + plan.Promise", "p.deadline = now"}
	honourVoidPermit      = change{"site/site.go", "g.WishNumber == s.wishNumber && g.Permit", "g.Permit"}
	oneZonePermits        = change{"site/site.go", "limit = min(limit, p.cap)", "limit = min(limit, s.zones[0].cap)"}
	trustLapsing          = change{"agent/sites.go", "s.promised >= now+l.horizon", "s.promised >= now"}
	renewUnconfirmed      = change{"agent/contact.go", "confirmed := l.replica.Confirmed()", "confirmed := node.Never"}
	moveWithoutStamp      = change{"agent/grants.go", " || !relay.usable.set && relay.report.Epoch == 0", ""}
	permitWithoutStamp    = change{"agent/sites.go", " || !s.usable.set {\n\t\t\tcontinue", " {\n\t\t\tcontinue"}
	permitOutOfOrder      = change{"switching/rule.go", "if !ok || z.relays[r].latest > limit {", "if _ = limit; !ok {"}
	earliestAtArrival     = change{"switching/zone.go", "m.SentAfter+node.AtLeast(assured)", "m.Arrived+node.AtLeast(assured)"}
	tieForgetsPermit      = change{"site/site.go", "p.cap = r.Level //", "p.cap = 0 //"}
	tieSeemsOpen          = change{"site/site.go", "doubtful: spec.Remote}", "doubtful: false}"}
	noRoomForTheWrite     = change{"relay/lease.go", "deadline - s.spec.Timeout - s.spec.WriteBound", "deadline - s.spec.Timeout"}
	answerAtOnce          = change{"relay/state.go", "quietUntil: settledAt,", "quietUntil: now,"}
	forgetOpenWrite       = change{"relay/state.go", "min(now, s.command.By) + node.AtMost(s.spec.WriteBound)", "now"}
	countEveryPulse       = change{"relay/lease.go", "func (s *state) pulse(now, by node.Time) {", "func (s *state) pulse(now, by node.Time) {\ns.pulsed = now"}
	assumeFreshPulse      = change{"relay/state.go", "lease{pulsed: longAgo, restarted: settledAt}", "lease{pulsed: now, restarted: settledAt}"}
	pulseFromItsAnswer    = change{"relay/state.go", "\t\ts.extend(w)", "\t\tw.sent = now\n\t\ts.extend(w)"}
	answerFromMemory      = change{"relay/node.go", "\t\t\ts.read(now)", "\t\t\treturn now"}
	leaseWithoutPass      = change{"agent/relays.go", " && relay.pass != 0 && relay.pass == l.pass(r) &&", " &&"}
	failedSelectionRenews = change{"relay/lease.go", "\tby := s.leaveBy(now)\n", "\tby := s.leaveBy(now)\ns.deadline = max(s.deadline, deadline)\n"}
	startForgetsWrite     = change{"relay/state.go", "restarted: settledAt}", "restarted: now}"}
	noDrift               = change{"node/node.go", "d - d/49 }\n\n// AtMost is the most that d on one clock can be on another.\nfunc AtMost(d time.Duration) time.Duration { return d + d/49 }", "d }\nfunc AtMost(d time.Duration) time.Duration { return d }"}

	moveOutOfTurn       = change{"switching/change.go", " && !slices.ContainsFunc(c.moves[p.moves[p.sure]].after, c.mayBeUndone)", ""}
	backOutOfTurn       = change{"switching/change.go", " && !slices.ContainsFunc(c.moves[p.moves[p.sure-1]].before, c.mayBeMade)", ""}
	forgetGrantedMove   = change{"switching/change.go", "min(p.least, p.sure+int(d)), max(p.most, p.sure+int(d)), number", "p.least, p.most, number"}
	narrowByOldAnswer   = change{"switching/change.go", "if number >= p.granted {", "if true {"}
	resumeAsClosed      = change{"agent/modes.go", "; m.Phase == node.Closed {", "; true {"}
	changeUnderLeases   = change{"agent/modes.go", " && l.leasesEnded(now) && !l.anyLocal()", " && !l.anyLocal()"}
	moveUnlocked        = change{"agent/modes.go", " && (m.Locked || !l.zone.Modes[goal-1].Isolated)", ""}
	permitWhileOpen     = change{"agent/switches.go", " && m.Phase == node.Closed && s.wants()", " && s.wants()"}
	leaveUnderPermit    = change{"agent/modes.go", "if !m.Away {", "if true {"}
	revokeUnanswered    = change{"agent/switches.go", "s.standing.Answered <= s.awayAt || ", ""}
	foundIsOrder        = change{"site/recall.go", "\tcase refused >= 0:\n", "case g.Asks:\ns.enter(now, node.Course{State: node.Requested})\ncase refused >= 0:\n"}
	closeOnOneZone      = change{"site/course.go", "return s.all(func(p permits) bool { return p.Away })", "return s.zones[0].permits.Away"}
	obeyOlderPermit     = change{"site/switch.go", "grant.Switch.Number <= p.permits.Number", "false"}
	emptyIsNormal       = change{"agent/modes.go", "m.Unknown = m.Unknown && modal(l.zone)", "m.Unknown = false"}
	shiftWithoutStamp   = change{"agent/modes.go", "case !relay.usable.set || ", "case "}
	pulseOutOfTime      = change{"relay/state.go", "w.accepted && max(now, s.quietUntil) < s.pulsed+node.AtLeast(s.spec.Timeout)", "w.accepted"}
	pulseInPickup       = change{"relay/state.go", "s.quietUntil + node.AtMost(s.spec.Stagger)", "s.quietUntil"}
	pulseUnanswered     = change{"relay/state.go", "s.write.accepted = a.Outcome == device.Done", "s.write.accepted = true"}
	defaultAtOnce       = change{"relay/state.go", "worked = timely && !s.doubtful() || over", "worked = true"}
	reportOfAnyTerm     = change{"agent/relays.go", " || report.Term != l.term", ""}
	powerUpAnywhere     = change{"relay/commission.go", "case r.Group != c.Default:", "case false:"}
	overrulePerson      = change{"relay/lease.go", "case s.Local || s.foreign && !s.released || s.lapsed():\n\t\tdue = s.sent + personInterval", "case s.local():\ndue, act = retry, func(now node.Time) { s.choose(now, s.spec.fallback(s.base), 0, node.CauseFallback) }"}
	releaseAnyChoice    = change{"agent/release.go", " && relay.chosenBy <= givenAfter(m, ask) {", " {"}
	releaseStands       = change{"agent/release.go", " || report.Local && report.Choices != release.Choices) {", ") {"}
	restoreAnyChoice    = change{"relay/node.go", "(!g.Restore || g.Choices != s.choices)", "!g.Restore"}
	choiceUnlogged      = change{"agent/person.go", "= group, group != plan.Inactive", "= plan.Inactive, group < plan.Inactive"}
	lapseWithoutDrift   = change{"switching/zone.go", "node.AtMost(min(report.Remaining, relay.lease))", "min(report.Remaining, relay.lease)"}
	answerOldTerm       = change{"relay/node.go", "n.answered, n.reportDue = 0, false", ""}
	forgetOpenChange    = change{"agent/modes.go", "l.phased = now\n\tif _, listed", "if m.Phase != node.Closed {\nm = node.Modes{Ordered: m.Ordered}\n}\nif _, listed"}
	closeEarly          = change{"agent/modes.go", " && len(l.awaited()) == 0:", ":"}
	leaseInChange       = change{"agent/modes.go", "return l.change == nil && ", "return "}
	permitUnlogged      = change{"agent/switches.go", "has(saved) && has(flying) && ", "saved.Serves == s.id && "}
	flightUnseen        = change{"agent/switches.go", "flying = &l.flight.Modes", "flying = next"}
	reportInMidMove     = change{"site/switch.go", "g.usual = g.sent >= g.quietUntil,", "g.usual = true,"}
	homeWhileLocked     = change{"agent/switches.go", "(!ours || !l.isolates(s))", "(ours || true)"}
	awayWithoutStamp    = change{"agent/switches.go", "p.Away = s.usable.set && ", "p.Away = "}
	resumeWithoutPermit = change{"agent/discover.go", "m.Away = slices.Contains(g.Positions, plan.Away) //", "m.Away = false //"}
	switchUnheard       = change{"agent/discover.go", " || !g.Normal()) {", ") {"}
	tieUnheard          = change{"agent/discover.go", "(!l.movesFor(s.id) || ", "("}
	outUnlogged         = change{"agent/bypass.go", " && l.saved.Modes.Out == l.modes.Out\n", "\n"}
	returnUnset         = change{"agent/bypass.go", "report.Group == l.place(r) && report.Answered", "report.Answered"}
	returnUnanswered    = change{"agent/bypass.go", " && report.Answered >= relay.moved", ""}
	returnInChange      = change{"agent/bypass.go", " && m.Phase == node.Closed && *m", " && *m"}
	leaseWithOneOut     = change{"agent/modes.go", " && l.modes.Out == 0", ""}
	beginWithoutBypass  = change{"agent/begin.go", "Out: order.Out, ", ""}
	grantHidesBypass    = change{"agent/grants.go", "Out: l.saved.Modes.Out, ", ""}
	unknownClearsMemory = change{"relay/node.go", "g.Out != 0 || !g.Unknown", "true"}
	ignoreDoubt         = change{"agent/modes.go", "m.Doubted = l.doubt(); m.Doubted == 0", "true"}
	believeMemory       = change{"agent/modes.go", "if m.Doubted = l.doubt(); m.Doubted == 0 {", "if id := l.doubt(); id != 0 {\nm.Out, m.Doubted = id, 0\n} else {"}
	putBackAnywhere     = change{"switching/release.go", "func (s Standing) Turn(r int) Turn {", "func (s Standing) Turn(r int) Turn {\nif s.Open = false; true {\nreturn s.straight(r)\n}"}
	leaveForPeople      = change{"switching/find.go", "case positions[i] == plan.Away && !own:", "case false:"}
	anyBootTime         = change{"relay/commission.go", "case c.Primary && ", "case false && "}
)
