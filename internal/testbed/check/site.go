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
	// replanned is set once its node has the next plan.
	replanned bool

	// status is the last one scheduled, and wish the level that it needs.
	status plan.Status
	wish   plan.Level
	// rose is when the wish last went up.
	rose time.Duration
	// reported is the last status that the site took in.
	reported   plan.Status
	unreported []*change
	// boots numbers its boot ids in order of appearance, and lives counts them.
	boots map[uint64]serial
	lives serial

	limit plan.Level
	// position is a transfer's true one, and byHand set if it got there without a permit and has none yet.
	position plan.Level
	byHand   bool
	// exposed holds while a site that is believed gives more than its zones must yet allow for.
	exposed spell
	// rises are those that wait for a permit.
	rises []rise

	// held holds while it gives less than it would, and isolated while no zone can reach it.
	held, isolated spell
	judged, failed bool
	stuck          bool
	accounted      time.Duration
}

type rise struct {
	at    time.Duration
	level plan.Level
}

func newSite(p *part, spec *plan.Site) *site {
	s := &site{Site: spec, part: p, boots: map[uint64]serial{}}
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
	if s.Control == plan.Nameplate {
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
	case history.Saved:
		if z := p.zone(r.Zone); z != nil {
			if l := z.link(s.Index); l != nil {
				l.acknowledge(r)
			}
		}
		return
	case history.Limited:
		if int(r.Level) > len(s.Bands) {
			p.reject("%s has no level %d", s, r.Level)
			return
		}
		s.limit = r.Level
	case history.Replanned:
		s.replan()
	case history.Moved:
		s.move(r)
	default:
		if !s.follow(r) {
			p.unexpected(r)
		}
		if r.Kind == history.Start {
			// It has forgotten the band that it was in.
			s.limit = 0
			s.want(oracle.Band(s.Site, 0, s.status), nil)
		}
		s.review(p)
		for _, l := range s.links {
			l.zone.review()
		}
	}
	s.publish()
}

func (s *site) schedule(status plan.Status) {
	p := s.part
	if status == s.status {
		return
	}
	s.status = status
	c := &change{site: s, at: p.now, status: status, unsaved: len(s.links)}
	s.unreported = append(s.unreported, c)
	owed := slices.IndexFunc(s.unreported, func(c *change) bool { return !c.unseen })
	if status == s.reported && p.now-s.unreported[owed].at < p.header.Polled {
		for _, undone := range s.unreported[owed:] {
			undone.unseen = true
		}
	}
	if s.chosen && p.covers(p.now) {
		p.figures.activity.Changes++
	}
	for _, l := range s.links {
		l.unlogged = append(l.unlogged, &delivery{change: c})
		l.unacknowledged = append(l.unacknowledged, c)
	}
	wish := oracle.Band(s.Site, s.wish, status)
	if wish > s.wish && wish > s.limit && s.Control == plan.Permit {
		s.rises = append(s.rises, rise{p.now, wish})
	}
	s.want(wish, c)
}

// want tells the oracle of a new wish. The change, if there is one, is the newest on each link.
func (s *site) want(wish plan.Level, c *change) {
	if wish > s.wish {
		s.rose = s.part.now
	}
	s.wish = wish
	for _, l := range s.links {
		if l.zone.wished.Set(l.index, s.counted()) {
			var cause *delivery
			if c != nil {
				cause = l.unlogged[len(l.unlogged)-1]
			}
			l.zone.consult(cause)
		}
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
	s.reported = r.Status
	serial, covered := s.serial(r.Boot, r.Seq), last()+1
	for _, c := range s.unreported[:covered] {
		c.serial, c.exact = serial, c.status == r.Status
	}
	s.unreported = slices.Delete(s.unreported, 0, covered)
	for _, l := range s.links {
		l.match()
	}
}

func (s *site) move(r *history.Record) {
	p := s.part
	if r.Level > s.position && s.chosen && p.covers(p.now) {
		p.figures.activity.Transfers++
	}
	s.position, s.byHand = min(r.Level, 1), r.ByHand && r.Level > 0
	s.judgeWithdrawal()
}

// publish puts what the site may now give into its zones' envelopes.
func (s *site) publish() {
	p := s.part
	level := s.limit
	if s.down {
		level = 0
	}
	// A permit that comes after the fact ends the exposure.
	if s.byHand = s.byHand && level == 0; !s.byHand {
		level = max(level, s.position)
	}
	if s.Control == plan.Report && len(s.links) > 0 {
		level = s.believed(min(level, s.wish))
	}
	for _, l := range s.links {
		l.zone.allow(l.index, level)
	}
	s.rises = slices.DeleteFunc(s.rises, func(r rise) bool {
		// A rise that is withdrawn counts for as long as it waited.
		over := r.level <= s.limit || r.level > s.wish
		if over {
			s.riseEnds(r, false)
		}
		return over
	})
	if s.held.set(s.running() && s.withheld(s.reported) > 0, p.now) {
		s.stuck = false
	}
}

// believed is the share of a report site's level for which its zones answer: a rise counts
// once they have had as long to follow it as they would have to fall back.
func (s *site) believed(level plan.Level) plan.Level {
	p, known := s.part, s.links[0].zone.allowed.Cap(s.links[0].index)
	if long := p.now - releaseWithin; s.exposed.on && max(s.exposed.edge, s.rose) < long && !s.away.since(long) {
		known = level
	}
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
