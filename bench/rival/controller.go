package rival

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// patience is how long a new leader waits for a site before it counts it at nameplate. It is also how often peers are greeted.
const patience = 2 * time.Second

// Controller runs one substation while its member of etcd leads. Until then it only keeps in touch, and overhears.
type Controller struct {
	zones  []*zone
	sites  []*siteState
	siteAt map[node.ID]*siteState

	// store is nil unless it leads. saved has no epoch until the term's first write is committed.
	store          Store
	term, numbers  uint64
	elected, wrote node.Time
	newest, saved  state
	unwritten      bool
	busy           [Lanes]bool

	spacing spacing
	greeted node.Time
	scratch codec.Scratch
}

// siteState is what the controller keeps for a site. It talks to it through its first zone's link.
type siteState struct {
	plan  *plan.Site
	index int
	home  *zone
	zones []*zone
	// report is the newest of this term, and sent the last grant.
	report  report
	sent    grant
	permit  plan.Level
	owed    bool
	retry   retry
	renewAt node.Time
}

// NewController returns the controller of some zones that share sites with no others. It is each zone's agent of one number.
func NewController(zones []*plan.Zone, agents []node.Config, jitter time.Duration) *Controller {
	c := &Controller{siteAt: map[node.ID]*siteState{}, spacing: spacing{interval: leastNoticeInterval, ordinary: 2*jitter + 4*time.Millisecond}}
	for i, planned := range zones {
		z := &zone{Controller: c, Feeder: NewFeeder(planned), Link: link.New(agents[i]), outside: agents[i].Outside, index: i}
		for s := range planned.Sites {
			id := node.Site(planned.Sites[s].Index)
			if c.siteAt[id] == nil {
				c.siteAt[id] = &siteState{plan: &planned.Sites[s], index: len(c.sites)}
				c.sites = append(c.sites, c.siteAt[id])
			}
			site := c.siteAt[id]
			if z.own, site.zones = append(z.own, site), append(site.zones, z); site.plan.Zones[0] == planned.Index {
				site.home = z
			}
		}
		c.zones = append(c.zones, z)
	}
	c.newest = state{sites: make([]node.Change, len(c.sites)), zones: make([]modes, len(zones))}
	return c
}

// Lead begins a term, from the values that etcd holds. Relays and sites are asked where they stand while the first write is under way.
func (c *Controller) Lead(now node.Time, term uint64, values [][]byte, store Store) {
	var stored state
	for _, value := range values {
		if s := (state{}); codec.Decode(value, &s) == nil && s.epoch > stored.epoch {
			stored = s
		}
	}
	c.newest.resume(&stored)
	again := term == c.term
	c.store, c.term, c.elected, c.saved, c.unwritten, c.busy = store, term, now, state{}, true, [Lanes]bool{}
	if again {
		return // its first write found newer values
	}
	for _, s := range c.sites {
		*s = siteState{plan: s.plan, index: s.index, home: s.home, zones: s.zones}
	}
	for _, z := range c.zones {
		z.lead()
	}
}

// Follow ends a term.
func (c *Controller) Follow() { c.store = nil }

// Receive takes in a datagram for the agent of one of the zones.
func (c *Controller) Receive(now node.Time, zone int, datagram []byte) {
	z := c.zones[zone]
	m, ok := z.Open(now, datagram)
	if !ok {
		return
	}
	c.spacing.observe(now, m.Queued)
	switch m.From.Role() {
	case node.RoleRelay:
		if o := (order{}); c.store != nil && m.Newest && c.scratch.DecodeMessage(m.Body, &o) == nil && o.Term == c.term {
			z.hear(m.From.Index(), &o)
		}
	case node.RoleSite:
		if r := (report{}); c.scratch.DecodeMessage(m.Body, &r) == nil {
			c.hear(c.siteAt[m.From], &r)
		}
	default:
		if ask, ok := wire.Read(&m).(*wire.Ask); ok {
			z.obey(m.From, ask)
		}
	}
}

func (c *Controller) hear(s *siteState, r *report) {
	if r.Seq > c.newest.sites[s.index].Seq {
		c.newest.sites[s.index], c.unwritten = r.Change, true
	}
	if c.store == nil || r.Term != c.term || r.Number < s.report.Number {
		return
	}
	if r.Falls != s.report.Falls {
		s.permit = 0
	}
	s.report, s.owed = *r, true
	for _, z := range s.zones {
		z.stirred = true
	}
}

// Step does what is due, and returns when it next needs to be called. Writes go first, then moves, then answers, and notices last.
func (c *Controller) Step(now node.Time) node.Time {
	if now >= c.greeted {
		c.greet(now)
	}
	next := c.greeted
	if c.store == nil {
		return next
	}
	if c.saved.epoch > 0 {
		for _, z := range c.zones {
			z.steer(now)
		}
	} else {
		for _, z := range c.zones {
			z.enter()
		}
	}
	next = min(next, c.write(now))
	for _, z := range c.zones {
		next = min(next, z.call(now))
	}
	for _, s := range c.sites {
		next = min(next, c.answer(now, s))
	}
	for _, z := range c.zones {
		next = min(next, z.notify(now))
	}
	return next
}

// greet opens each link ahead of need, so that a new leader's first call is no handshake.
func (c *Controller) greet(now node.Time) {
	c.greeted = now + patience
	hail := func(z *zone, id node.ID) {
		if z.RoundTrip(id) == 0 {
			z.Send(now, id, nil)
		}
	}
	for _, z := range c.zones {
		for _, id := range node.Relays(z.Zone) {
			hail(z, id)
		}
		z.stirred = true // its patience with a site may be over
	}
	for id, s := range c.siteAt {
		hail(s.home, id)
	}
}

// write starts one if there is news and a free lane. It returns when to try again.
func (c *Controller) write(now node.Time) node.Time {
	lane := slices.Index(c.busy[:], false)
	if !c.unwritten || lane < 0 || lane > 0 && c.saved.epoch == 0 {
		return node.Never
	}
	if due := c.wrote + c.spacing.betweenWrites(); now < due && c.saved.epoch > 0 {
		return due
	}
	c.newest.epoch++
	written, store := c.newest.clone(), c.store
	c.busy[lane], c.unwritten, c.wrote = true, false, now
	store.Write(lane, codec.Append(nil, &written), func(node.Time) {
		if c.store != store {
			return
		}
		if c.busy[lane] = false; written.epoch > c.saved.epoch {
			before := c.saved
			c.saved = written
			for _, z := range c.zones {
				z.commit(&before)
			}
		}
	})
	return node.Never
}

// answer acknowledges a site's report once it is saved, gives its permit once its zones are ready, and renews its promise.
func (c *Controller) answer(now node.Time, s *siteState) node.Time {
	id, g := node.Site(s.plan.Index), grant{Term: c.term, Number: s.report.Number, Falls: s.report.Falls}
	if s.report.Term != c.term {
		if now >= s.retry.at {
			s.home.Insist(now, id, &g)
			s.retry.sent(now, 1, s.home.RoundTrip(id))
		}
		return s.retry.at
	}
	if c.saved.epoch == 0 {
		return node.Never
	}
	saved := &c.saved.sites[s.index]
	switch wish := min(saved.Wish, s.report.Wish); {
	case s.plan.Control == plan.Switched:
		g.Close = s.report.Position == plan.Open && saved.Seq == s.report.Seq && s.all(func(z *zone) bool { return z.mayClose(s) })
	case wish > max(s.permit, s.report.Cap) && s.all(func(z *zone) bool { return z.covered }):
		s.permit = wish
	}
	g.Saved, g.Epoch, g.Permit = saved.Seq, c.saved.epoch, s.permit
	news := g.Saved != s.sent.Saved || g.Permit > s.sent.Permit || g.Close && !s.sent.Close
	switch {
	case news:
		s.home.Insist(now, id, &g)
	case s.owed && saved.Seq >= s.report.Seq || now >= s.renewAt:
		s.home.Send(now, id, &g)
	default:
		return s.renewAt
	}
	s.sent, s.owed, s.renewAt = g, false, now+renewalInterval
	return s.renewAt
}

func (s *siteState) all(holds func(*zone) bool) bool {
	return !slices.ContainsFunc(s.zones, func(z *zone) bool { return !holds(z) })
}
