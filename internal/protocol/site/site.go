// Package site is the state machine beside each source and each tie.
//
// It may fall at any instant, and rises only as far as every zone that holds its promise has
// permitted. A promise that is not renewed runs out, and then restricts nothing. A site that
// starts assumes the strictest promise that its previous life could have made, and so needs
// no disk.
package site

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// longestWait is how long a site waits for a permit before it stops renewing its promise.
	longestWait  = 2 * time.Second
	longestRetry = time.Second
	// alertInterval is the least time between alerts to the followers, round trips apart.
	alertInterval = 10 * time.Millisecond
)

// Spec is all that a site node needs of the plan.
type Spec struct {
	Site plan.Site `json:"site"`
	// Agents[i] is the number of agents in Site.Zones[i].
	Agents []int `json:"agents"`
	// Remote sites take their status from an operator's gateway, which passes their limit back.
	Remote bool `json:"remote,omitempty"`
}

// SpecOf returns the spec of one of the plan's sites.
func SpecOf(p *plan.Plan, index int) Spec {
	spec := Spec{Site: p.Sites[index]}
	for _, z := range spec.Site.Zones {
		spec.Agents = append(spec.Agents, p.Zones[z].Agents)
	}
	return spec
}

// Site is a node.Machine.
type Site struct {
	cfg   node.Config
	site  plan.Site
	link  *link.Link
	zones []promise

	status      plan.Status
	seq         uint64
	wish, limit plan.Level
	wishNumber  uint64
	greeted     bool
	// told has each operator's last request, at a remote site; elsewhere it is nil.
	told map[node.ID]request
}

// promise is the site's standing with one zone.
type promise struct {
	leader   node.Allegiance
	cap      plan.Level
	deadline node.Time
	// satisfied is when the cap last covered the wish.
	satisfied node.Time
	saved     uint64
	epoch     uint64
	// doubtful is set while a remote site may be above cap on a permit from its previous life.
	doubtful bool

	reportDue        bool
	retryAt, alerted node.Time
	retries          int
}

// New returns a site that has just started, and is off.
func New(now node.Time, cfg node.Config, spec Spec) *Site {
	s := &Site{cfg: cfg, site: spec.Site, link: link.New(cfg)}
	if spec.Remote {
		s.told = map[node.ID]request{}
	}
	for i, z := range spec.Site.Zones {
		p := promise{leader: node.Allegiance{Zone: z, Agents: spec.Agents[i]}, satisfied: now, doubtful: spec.Remote}
		if s.site.Control == plan.Permit {
			p.deadline = now + plan.Promise
		}
		s.zones = append(s.zones, p)
	}
	return s
}

// Inherit keeps a level that the previous life left in force, such as a tie that is still
// closed. That life held it, so it needs no permit. Call it first, before any Set or Step.
func (s *Site) Inherit(now node.Time, level plan.Level) {
	s.wish = level
	for i := range s.zones {
		s.zones[i].cap = level
	}
	s.settle(now)
}

// Limit is the highest level that the site may give now.
func (s *Site) Limit() plan.Level { return s.limit }

// Bound reports whether any promise, of this life or the last, still binds the site.
func (s *Site) Bound(now node.Time) bool {
	return slices.ContainsFunc(s.zones, func(p promise) bool { return now < p.deadline })
}

// Set takes in what the site would do if nothing held it back. If that is less than before,
// the site must already have fallen.
func (s *Site) Set(now node.Time, status plan.Status) {
	s.settle(now)
	wish := s.site.Wish(s.wish, status)
	if wish < s.wish {
		s.wishNumber++
	}
	s.status, s.wish = status, wish
	s.seq++
	s.cfg.Outside.Emit(node.Reported{Boot: s.cfg.Boot, Seq: s.seq, Status: status, Wish: wish})
	for i := range s.zones {
		s.zones[i].reportDue, s.zones[i].retries = true, 0
	}
	s.settle(now)
}

// settle brings the caps and the limit up to date with the wish and the time.
func (s *Site) settle(now node.Time) {
	limit := s.wish
	for i := range s.zones {
		p := &s.zones[i]
		if p.cap >= s.wish || now >= p.deadline {
			p.cap, p.satisfied, p.doubtful = s.wish, now, p.doubtful && s.seq == 0
		}
		limit = min(limit, p.cap)
	}
	if limit != s.limit {
		s.limit = limit
		s.cfg.Outside.Emit(node.Limited{Level: limit})
	}
}

// Receive implements node.Machine.
func (s *Site) Receive(now node.Time, datagram []byte) {
	m, ok := s.link.Open(now, datagram)
	if !ok {
		return
	}
	s.settle(now)
	switch body := wire.Decode(m.Body).(type) {
	case *wire.SiteGrant:
		for i := range s.zones {
			if p := &s.zones[i]; p.leader.Admit(&s.cfg, m.From, body.Term, body.Certificate) {
				s.obey(now, p, body)
			}
		}
	case *wire.Tell:
		if m.From.Role() == node.RoleOperator {
			s.hearOperator(now, &m, body)
		}
	}
}

func (s *Site) obey(now node.Time, p *promise, g *wire.SiteGrant) {
	if g.Saved > p.saved && g.Saved <= s.seq {
		p.saved, p.epoch = g.Saved, g.Epoch
		s.cfg.Outside.Emit(node.Saved{Zone: p.leader.Zone, Boot: s.cfg.Boot, Seq: g.Saved, Epoch: g.Epoch})
	}
	if g.WishNumber == s.wishNumber && g.Permit > p.cap {
		p.cap = g.Permit
		s.settle(now)
	}
	if g.Renew && g.Stamp <= now && s.site.Control == plan.Permit && now-p.satisfied < longestWait {
		p.deadline = max(p.deadline, g.Stamp+plan.Promise)
	}
	p.reportDue = p.reportDue || g.Ask
}

// Step implements node.Machine.
func (s *Site) Step(now node.Time) node.Time {
	s.settle(now)
	next := node.Never
	for i := range s.zones {
		p := &s.zones[i]
		for a := 0; !s.greeted && a < p.leader.Agents; a++ {
			s.link.Send(now, node.Agent(p.leader.Zone, a), nil)
		}
		if p.cap < s.wish {
			next = min(next, p.deadline)
		}
		if p.leader.Leader == 0 {
			continue // each new leader asks
		}
		waiting := p.saved < s.seq || p.cap < s.wish
		if p.reportDue || waiting && now >= p.retryAt {
			s.report(now, p)
		}
		if waiting {
			next = min(next, p.retryAt, s.alert(now, p))
		}
	}
	s.greeted = true
	return next
}

func (s *Site) report(now node.Time, p *promise) {
	report := &wire.SiteReport{
		Term: p.leader.Term, Seq: s.seq, Saved: p.saved, Status: s.status,
		WishNumber: s.wishNumber, Wish: s.wish, Cap: p.cap,
	}
	if !p.doubtful {
		report.Remaining = max(0, p.deadline-now)
	}
	s.link.Send(now, p.leader.Leader, report)
	p.reportDue = false
	p.retryAt = now + p.backOff(s.link.Patience(p.leader.Leader))
	p.retries = min(p.retries+1, 12)
}

// alert lets the followers notice at once if the leader that the site waits for is dead. It
// returns when the wait will again have lasted longer than a save should.
func (s *Site) alert(now node.Time, p *promise) node.Time {
	interval := p.backOff(alertInterval + 2*s.link.RoundTrip(p.leader.Leader))
	if now >= p.alerted+interval {
		p.alerted = now
		for a := range p.leader.Agents {
			if id := node.Agent(p.leader.Zone, a); id != p.leader.Leader {
				s.link.Send(now, id, &wire.Waiting{Seq: s.seq, Status: s.status, Wish: s.wish})
			}
		}
	}
	return p.alerted + interval
}

// backOff lengthens a wait as the retries mount.
func (p *promise) backOff(wait time.Duration) time.Duration {
	return min(longestRetry, wait<<(p.retries/2))
}
