package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check/oracle"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// keptBoots bounds the memory of a site that keeps restarting. An older boot id would pass for a new
// one, and the site's next status would then break P2.
const keptBoots = 256

// site is a source or a transfer as the history has shown it so far.
type site struct {
	*plan.Site
	process
	part   *part
	links  []*link
	chosen bool
	// replanned is set once its node has the next plan. added is set if only that plan's zones have it.
	replanned, added bool

	// status is the last one scheduled, and wish the level that it needs.
	status plan.Status
	wish   plan.Level
	// rose is when the wish last went up, and wishedUntil when it last left each level.
	rose        time.Duration
	wishedUntil []time.Duration
	// reported is the last status that the site took in, and reportedWish the level that it gave for it.
	reported     plan.Status
	reportedWish plan.Level
	unreported   []*change
	// skipped is set once its node has missed a status, as when it leaves an inverter alone to let its limit lapse.
	skipped bool
	// boots numbers its boot ids in order of appearance, and lives counts them.
	boots map[uint64]serial
	lives serial

	// equipped is set if it has an inverter, which keeps its limit and gives power whatever becomes of the node.
	equipped bool
	// owned is set while its owner has it. touched is when they last set its limit.
	owned   bool
	touched time.Duration

	limit plan.Level
	// position is a transfer's true one, and byHand set if it got there without a permit and has none yet.
	position plan.Position
	byHand   bool
	// movedByHand is when it last moved with no permit, which its zones take a moment to learn.
	movedByHand time.Duration
	// returned is set from when an island closes Home without a permit until its relays are proven there.
	returned bool
	// declined is set while its request stands refused, and counts while that counts as a restoration asked for.
	declined spell
	counts   bool
	// refusedIn is the status that has its refusal, and refusalSaved is set once a zone has saved that.
	refusedIn, lastReported serial
	refusalSaved            bool
	// asked is when its request last changed, and stirred when that or its position did.
	asked, stirred time.Duration
	// began is when its request did, and since when it had been at rest before that. It is zero unless it was at home.
	began struct{ at, restedFrom time.Duration }
	// withdrawnAgain is when its operator last repeated a withdrawal that had halted.
	withdrawnAgain time.Duration
	// exposed holds while a site that is believed gives more than its zones must yet allow for.
	exposed spell
	// risen is what it gives then.
	risen plan.Level
	// rises are those that wait for a permit.
	rises []rise

	// held holds while it gives less than it would, and isolated while no zone can reach it.
	held, isolated spell
	// permitted holds from when a switch is given leave to close until it is no longer asked for, or Away.
	permitted spell
	// faultedWhileDue holds while a switch is held back and a fault burns.
	faultedWhileDue spell
	// returning holds while a switch has yet to come home from a request that is over.
	returning spell
	judged    bool
	// failed and stuck lengthen a violation that has been reported.
	failed, stuck func()
	accounted     time.Duration
}

type rise struct {
	at    time.Duration
	level plan.Level
}

func newSite(p *part, spec *plan.Site) *site {
	s := &site{Site: spec, part: p, boots: map[uint64]serial{}, touched: longAgo}
	s.equipped = p.devices && !slices.Contains(p.header.Remote, node.Site(spec.Index))
	if s.equipped && p.header.OnlyRead && s.Control == plan.Permit {
		s.Site = new(*spec)
		s.Control = plan.Nameplate
	}
	p.ownSites = append(p.ownSites, s)
	return s
}

func (s *site) String() string { return fmt.Sprintf("%s [%s]", s.Name, node.Site(s.Index)) }

func (s *site) zones() []*zone {
	zones := make([]*zone, len(s.links))
	for i, l := range s.links {
		zones[i] = l.zone
	}
	return zones
}

func (s *site) serial(boot, seq uint64) serial {
	if boot == 0 {
		return 0
	}
	if s.boots[boot] == 0 {
		s.lives++
		s.boots[boot] = s.lives << seqBits
		s.forgetBoots()
	}
	return s.boots[boot] + serial(seq)
}

// forgetBoots keeps the latest boots, and any whose status a zone's log still has.
func (s *site) forgetBoots() {
	if s.lives%keptBoots != 0 {
		return
	}
	maps.DeleteFunc(s.boots, func(_ uint64, first serial) bool {
		life := first >> seqBits
		return life+keptBoots <= s.lives && !slices.ContainsFunc(s.links, func(l *link) bool { return l.logged>>seqBits == life })
	})
}

// counted is the level at which an oracle would count the site.
func (s *site) counted() plan.Level {
	if s.Control == plan.Nameplate || s.Control == plan.Switched && s.position == plan.Away {
		return plan.Level(len(s.Bands))
	}
	return s.wish
}

func (s *site) take(r *history.Record) {
	p := s.part
	s.catchUp()
	switch r.Kind {
	case history.Change:
		s.schedule(r.Status)
	case history.Reported:
		s.report(r)
	case history.WithdrawnAgain:
		s.withdrawnAgain = p.now
		return
	case history.Counted:
		s.judgeCount(r)
		return
	case history.Witnessed:
		s.judgeWitness(r)
		return
	case history.Holds:
		if z := p.zone(r.Zone); z != nil && z.link(s.Index) != nil {
			z.link(s.Index).holds = new(r.Position)
			z.judgeMode()
		}
		return
	case history.Saved:
		if z := p.zone(r.Zone); z != nil {
			if l := z.link(s.Index); l != nil {
				l.acknowledge(r)
			}
		}
		s.refusalSaved = s.refusalSaved || s.refusedIn != 0 && s.serial(r.Boot, r.Seq) == s.refusedIn
		return
	case history.Limited:
		if int(r.Level) > len(s.Bands) {
			p.reject("%s has no level %d", s, r.Level)
			return
		}
		if s.limit = r.Level; s.owned {
			s.touched = p.now
		}
	case history.Local, history.Remote:
		s.owned, s.touched = r.Kind == history.Local, p.now
	case history.Replanned:
		s.replan()
	case history.Moved:
		s.move(r)
	default:
		if !s.follow(r) {
			p.unexpected(r)
		}
		if r.Kind == history.Start {
			if !s.equipped {
				s.limit = 0
			}
			// It has forgotten the band that it was in.
			s.want(oracle.Band(s.Site, 0, s.status), nil)
			s.skipped = s.equipped // and may not read its inverter for a while
		}
		s.review(p)
		for _, l := range s.links {
			if s.down {
				l.holds = nil
			}
			l.zone.review()
		}
	}
	s.publish()
}

func (s *site) schedule(status plan.Status) {
	p := s.part
	if p.header.Wakeful && s.equipped && s.Control == plan.Permit && !status.Connected {
		status = plan.Status{Connected: true}
	}
	if status == s.status {
		return
	}
	s.began.at, s.began.restedFrom = 0, s.stirred
	if status.Connected && s.position == plan.Home {
		s.began.at = p.now
	}
	s.status, s.asked, s.stirred = status, p.now, p.now
	s.declined.set(false, p.now)
	s.refusedIn, s.refusalSaved = 0, false
	if s.counts = status.Connected && s.restores() && p.covers(p.now); s.counts {
		p.figures.Activity.Restorations.Asked++
	}
	before, switched := s.wish, s.Control == plan.Switched
	c := &change{site: s, at: p.now, status: status, unsaved: len(s.links)}
	s.unreported = append(s.unreported, c)
	owed := slices.IndexFunc(s.unreported, func(c *change) bool { return !c.unseen })
	if since := s.unreported[owed].at; status == s.reported && (p.now-since < p.header.Polled || (s.equipped || switched) && s.away.since(since) || switched && (p.now-since < settleWithin || p.burning.since(since))) {
		before = s.reportedWish
		s.declined.set(status.Connected && s.declined.edge == since, p.now) // its node has seen no new request
		for _, undone := range s.unreported[owed:] {
			undone.unseen = true
		}
	}
	if s.chosen && p.covers(p.now) {
		p.figures.Activity.Changes++
	}
	for _, l := range s.links {
		l.unlogged = append(l.unlogged, &delivery{change: c})
		l.unacknowledged = append(l.unacknowledged, c)
	}
	wish := oracle.Band(s.Site, before, status)
	if wish > s.wish && wish > s.limit && (s.Control == plan.Permit || s.Control == plan.Switched) {
		s.rises = append(s.rises, rise{p.now, wish})
	}
	s.want(wish, c)
}

// want tells the oracle of a new wish. The change, if there is one, is the newest on each link.
func (s *site) want(wish plan.Level, c *change) {
	if s.declined.on {
		wish = 0
	}
	if wish > s.wish {
		s.rose = s.part.now
	}
	s.leaveWish()
	s.wish = wish
	for _, l := range s.links {
		if l.zone.wished.Set(l.index, s.counted()) || s.Control == plan.Switched {
			var cause *delivery
			if c != nil {
				cause = l.unlogged[len(l.unlogged)-1]
			}
			l.zone.steer(cause)
		}
	}
}

// readWithin is ample for a reading to get from an inverter to its node.
const readWithin = 10 * time.Millisecond

// review owes no report of a change that was undone, if the node has lost its inverter before it could have read that.
func (s *site) review(p *part) {
	s.process.review(p)
	if !s.equipped || !s.away.on || s.status != s.reported {
		return
	}
	for _, c := range s.unreported {
		c.unseen = c.unseen || p.now-c.at < p.header.Polled+readWithin
	}
}

// report ties scheduled changes to the report that covers them.
func (s *site) report(r *history.Record) {
	last := func() int {
		for i, c := range slices.Backward(s.unreported) {
			if c.status == r.Status {
				return i
			}
		}
		return -1
	}
	if len(s.unreported) == 0 && r.Status != s.reported {
		// Nothing scheduled it, so it starts now.
		s.schedule(r.Status)
	}
	s.reported, s.reportedWish = r.Status, r.Level
	for _, l := range s.links {
		l.zone.holds.closing = slices.DeleteFunc(l.zone.holds.closing, func(other *site) bool { return other == s && !r.Status.Connected })
	}
	polled := s.part.header.Polled > 0 && s.Control != plan.Switched
	serial, covered := s.serial(r.Boot, r.Seq), last()+1
	s.lastReported = serial
	s.skipped = s.skipped || s.equipped && covered > 1
	if r.Status == s.status && (polled || s.skipped || s.equipped && s.away.since(s.part.now-time.Second)) {
		// Which of two bands it is in depends on statuses that its node may have missed.
		s.skipped = false
		s.want(oracle.Band(s.Site, r.Level, s.status), nil)
	}
	for _, c := range s.unreported[:covered] {
		c.serial, c.exact = serial, c.status == r.Status
		c.waited = c.keptByFault() && s.part.burning.since(s.part.now-settleWithin)
	}
	s.unreported = slices.Delete(s.unreported, 0, covered)
	for _, l := range s.links {
		l.match()
	}
}

// `Unordered`: switchgear closes on a request whose refusal a zone has saved, whatever has restarted since.
//
//reference:report Invariants
func (s *site) move(r *history.Record) {
	p := s.part
	position := r.Position
	if r.Level > 0 {
		position = plan.Away
	}
	if position == plan.Away && s.position != plan.Away && s.chosen && p.covers(p.now) {
		p.figures.Activity.Transfers++
	}
	if position == plan.Away && s.counts {
		p.figures.Activity.Restorations.Permitted, s.counts = p.figures.Activity.Restorations.Permitted+1, false
	}
	if position == plan.Away && !r.ByHand && s.Control == plan.Switched {
		for _, z := range s.zones() {
			z.judgeClosing(s)
			z.judgeBeginning(s)
		}
		s.judgeSupplier()
		if s.refusalSaved && !s.attended() { // an operator who asks again gives a new order
			s.links[0].zone.violate(invariants, p.now, "Unordered: %s closed on a request whose refusal had been saved", s)
		}
	}
	// A controller may open along with its request, and its section is then open already. The test bed puts that off during a fault.
	if !s.attended() && s.position == plan.Home && (p.now == s.asked || p.burning.since(s.asked)) {
		s.began.at = 0
	}
	if r.ByHand {
		s.movedByHand = p.now
	} else if s.Control == plan.Switched && !s.attended() {
		s.judgeLateMove(position)
	}
	s.returned = r.ByHand && s.Island && position == plan.Home && slices.ContainsFunc(s.zones(), func(z *zone) bool { return z.routes[z.needs(s)].Isolated })
	for _, z := range s.zones() {
		z.formedWithout = z.formedWithout || r.ByHand && position == plan.Away && z.bypassedFrom(z.needs(s))
	}
	s.position, s.byHand, s.stirred = position, r.ByHand && position == plan.Away, p.now
	for _, l := range s.links {
		if s.Control == plan.Switched {
			l.zone.wished.Set(l.index, s.counted())
			l.zone.steer(nil)
			l.zone.judgeMode()
		}
	}
	s.judgeWithdrawal()
	for _, other := range s.neighbours() {
		if s.Island && other.position == plan.Open {
			other.publish()
		}
	}
}

// publish puts what the site may now give into its zones' envelopes.
func (s *site) publish() {
	p := s.part
	level := s.limit
	if !s.giving() {
		level = 0
	}
	if s.byHand {
		s.covered()
	}
	s.returned = s.returned && slices.ContainsFunc(s.zones(), func(z *zone) bool { return !s.followed(z) || z.unprovenBy(s) != "" })
	if s.byHand || s.Control == plan.Switched {
		level = 0
	}
	if !s.byHand && s.position == plan.Away {
		level = 1
	}
	if len(s.links) > 0 {
		level = s.believed(level)
	}
	for _, l := range s.links {
		l.zone.allow(l.index, level)
	}
	s.rises = slices.DeleteFunc(s.rises, func(r rise) bool {
		// A rise that is withdrawn counts for as long as it waited.
		over := r.level <= s.limit || r.level > s.wish || s.position == plan.Away && s.Control == plan.Switched && !s.byHand
		if over {
			s.riseEnds(r, false)
		}
		return over
	})
	if s.held.set(s.heldBack(), p.now) {
		s.stuck = nil
	}
	s.permitted.set(s.limit > 0 || s.position == plan.Away || s.permitted.on && s.status.Connected, p.now)
	s.reviewDue()
}

// covered ends the exposure of a switch that closed without a permit, once each of its zones is ready for it.
func (s *site) covered() {
	s.byHand = s.byHand && slices.ContainsFunc(s.links, func(l *link) bool {
		if s.Control != plan.Switched {
			return s.limit == 0 || s.down // A permit may come after the fact.
		}
		// The relays of another mode may stand so by chance, and be about to go back to normal first.
		z := l.zone
		if !s.followed(z) {
			return true
		}
		z.allowed.Set(l.index, 1)
		defer z.allowed.Set(l.index, 0)
		return z.unprovenBy(s) != "" || slices.ContainsFunc(z.rules, func(r rule) bool { return !r.holds() })
	})
}

// followed reports whether a zone has had the time to learn of a switch's last move, and has nothing left to do.
func (s *site) followed(z *zone) bool {
	lately := s.part.now - settleWithin
	return s.stirred <= lately && !z.changing.since(lately) && z.calm(lately)
}

func (s *site) giving() bool { return s.equipped || !s.down }

// neighbours lists the other switches of a switch's zones.
func (s *site) neighbours() (others []*site) {
	for _, z := range s.zones() {
		for _, l := range z.links {
			if l.site != s && l.site.Control == plan.Switched {
				others = append(others, l.site)
			}
		}
	}
	return others
}

// keptOpen reports whether a switch is open while the feeder with its section is an island, whose boundary that may be.
func (s *site) keptOpen() bool {
	isolates := func(z *zone) bool {
		mode := z.ModeOf(s.Index)
		return mode > 0 && z.Modes[mode-1].Isolated
	}
	parted := func(l *link) bool { return l.site.Island && l.site.position == plan.Away }
	return s.position == plan.Open && slices.ContainsFunc(s.zones(), func(z *zone) bool {
		return (isolates(z) || !slices.ContainsFunc(s.zones(), isolates)) && slices.ContainsFunc(z.links, parted)
	})
}

// heldBack reports whether the system is keeping the site from giving what it would.
func (s *site) heldBack() bool {
	if s.Control == plan.Switched {
		return s.wish > 0 && s.position != plan.Away || !s.status.Connected && s.position != plan.Home && !s.keptOpen()
	}
	if s.equipped {
		return !s.owned && s.withheld(s.status) > 0
	}
	return s.running() && s.withheld(s.reported) > 0
}

// believed is the share of a site's level for which its zones answer. A rise that needed no permit,
// being a report site's or an owner's, counts once they have had as long to follow it as they would have to fall back.
func (s *site) believed(level plan.Level) plan.Level {
	p, known := s.part, s.links[0].zone.allowed.Cap(s.links[0].index)
	long := p.now - releaseWithin
	if s.Control == plan.Report {
		if level = min(level, s.wish); s.exposed.on && max(s.exposed.edge, s.rose) < long && !s.away.since(long) {
			known = level
		}
	} else if s.touched < long {
		known = level
	}
	s.risen = level
	s.exposed.set(level > known, p.now)
	return min(level, known)
}

// withheld is how much of a status the site's limit holds back, in thousandths of nameplate.
func (s *site) withheld(status plan.Status) int {
	size := max(int(status.Output), -int(status.Output))
	switch {
	case !status.Connected:
		return 0
	case s.limit == 0:
		return size
	}
	return max(0, size-int(s.Bands[s.limit-1]))
}
