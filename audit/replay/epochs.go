package replay

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks what agents store and certify: P2, and P3's certificates.

type agent struct {
	*process
	// term and epoch are of the furthest entry that it has ever had on disk.
	term, epoch uint64
}

type certificate struct {
	spec.Certificate
	Whole    bool
	Modes    logged
	Orders   map[int]string
	Held     []string
	ZoneHeld bool `json:"zone_held"`
	Tagged   []string
	Changes  []struct {
		Site   int
		Boot   string
		Seq    uint64
		Status status
	}
}

type epoch struct {
	term   uint64
	entry  string
	groups []byte
	signed bool
}

type dated struct {
	epoch uint64
	at    time.Duration
}

// holding says that a zone had a site's report from an epoch on.
type holding struct {
	epoch uint64
	version
}

func (p *part) takeAgent(a *agent, r *record) bool {
	z := a.zones[0]
	switch r.K {
	case "stored":
		if r.Term > a.term || r.Term == a.term && r.Epoch > a.epoch {
			a.term, a.epoch = r.Term, r.Epoch
		}
	case "elected":
		before, known := z.leaders[r.Term]
		z.leaders[r.Term], z.calmAt = a.name, p.now
		p.check("P3 one leader", !known, "%s leads term %d, as %s did", a.name, r.Term, before)
	case "recovered":
		delete(a.outage, "down")
	case "certified":
		if !p.takeCertificate(z, r) {
			return false
		}
		p.certify(z, r.Certificate)
	case "deposed":
	default:
		return false
	}
	return true
}

// takeCertificate checks a certificate that a leader or a relay holds, if the record has one.
func (p *part) takeCertificate(z *zone, r *record) bool {
	c := r.Certificate
	if c == nil {
		return false
	}
	c.Epoch, c.Term, c.Entry = r.Epoch, r.Term, r.Entry
	e := &epoch{term: c.Term, entry: c.Entry, signed: c.Verify(p.plan, z.Index, p.keys)}
	for _, group := range c.Groups {
		e.groups = append(e.groups, byte(group))
	}
	p.check("P3 signatures", e.signed, "epoch %d of zone %d has no majority of good signatures", c.Epoch, z.Index)
	old := z.epochs[c.Epoch]
	p.check("P3 one content", old == nil || old.term == e.term && old.entry == e.entry && slices.Equal(old.groups, e.groups),
		"epoch %d of zone %d has two contents", c.Epoch, z.Index)
	z.epochs[c.Epoch] = e
	p.follow(z, c)
	p.after(1, func() {
		stored := 0
		for _, a := range z.agents {
			if a.term > c.Term || a.term == c.Term && a.epoch >= c.Epoch {
				stored++
			}
		}
		p.check("P2 on disk", 2*stored > z.Agents, "epoch %d of zone %d is certified, and on %d disks", c.Epoch, z.Index, stored)
	})
	return true
}

// certify adds a leader's epoch to the log.
func (p *part) certify(z *zone, c *certificate) {
	before := z.epochs[z.latest]
	p.check("P2 one log", before == nil || c.Term <= before.term || c.Epoch > z.latest,
		"zone %d: term %d certifies epoch %d, though an earlier term reached %d", z.Index, c.Term, c.Epoch, z.latest)
	if c.Epoch > z.latest {
		p.judgeTurns(z, c)
	}
	z.latest = max(z.latest, c.Epoch)
	z.certified = append(z.certified, dated{z.latest, p.now})
	p.after(1, func() { p.include(z, c, before) })
}

// include puts an epoch's changes into the zone's record of each site, which must only move forward.
func (p *part) include(z *zone, c *certificate, before *epoch) {
	listed := map[int]bool{}
	for _, change := range c.Changes {
		s := p.siteByIndex[change.Site]
		if s == nil {
			p.check("P2 as reported", false, "epoch %d of zone %d changes a stranger, site %d", c.Epoch, z.Index, change.Site)
			continue
		}
		v, held := s.version(change.Boot, change.Seq), z.held[s.Index]
		listed[s.Index] = true
		if sent, known := s.reports[v]; v.seq > 0 {
			p.check("P2 as reported", known && sent.status == change.Status, "epoch %d of zone %d has %v for %s, which reported %v", c.Epoch, z.Index, change.Status, s.name, sent.status)
		}
		at := len(held)
		for at > 0 && held[at-1].epoch > c.Epoch {
			at--
		}
		ordered := (at == 0 || held[at-1].compare(v) <= 0) && (at == len(held) || v.compare(held[at].version) <= 0)
		p.check("P2 never older", ordered, "epoch %d of zone %d puts report %v of %s out of order", c.Epoch, z.Index, v, s.name)
		if at == len(held) && at > 0 && !c.Whole && held[at-1].compare(v) < 0 && before != nil {
			p.expectMoves(z, c, before, s.reports[version{v.life, held[at-1].seq + 1}], s.Control == spec.Switched)
		}
		z.held[s.Index] = slices.Insert(held, at, holding{c.Epoch, v})
	}
	for site, held := range z.held {
		if c.Whole && held[0].epoch < c.Epoch {
			p.check("P2 never lost", listed[site], "the whole state in epoch %d of zone %d lacks s%d", c.Epoch, z.Index, site)
		}
	}
}
