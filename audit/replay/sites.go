package replay

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

type site struct {
	*process
	// powered is when its inverter last started. It then stays off for a while, by itself.
	powered time.Duration
	*spec.Site
	limit, wish, position int
	// wishedBefore is the wish that its last rise replaced.
	wishedBefore int
	// A remote site has no inverter, and an owned one is under its owner's control.
	byHand, remote, owned bool
	stands                int
	roseAt, movedAt       time.Duration
	// boots numbers its lives in the order in which they appeared.
	boots   map[string]int
	reports map[version]report
	// changes are when those were scheduled that it has yet to report.
	changes []time.Duration
	saved   map[int]version
}

type version struct {
	life int
	seq  uint64
}

func (v version) compare(w version) int {
	return cmp.Or(cmp.Compare(v.life, w.life), cmp.Compare(v.seq, w.seq))
}

type report struct {
	status status
	// at is when the change was scheduled or, failing that, reported.
	at time.Duration
}

func (s *site) version(boot string, seq uint64) version {
	if boot != "" && s.boots[boot] == 0 {
		s.boots[boot] = len(s.boots) + 1
	}
	return version{s.boots[boot], seq}
}

func (p *part) takeSite(s *site, r *record) bool {
	switch r.K {
	case "change":
		s.changes = append(s.changes, p.now)
		if s.Control == "report" && r.Status.Connected && s.Level(r.Status.Output) > min(s.wish, 1) {
			s.roseAt = p.now
		}
		return true
	case "saved":
		if p.zones[r.Zone] == nil {
			return false
		}
		v := s.version(r.Boot, r.Seq)
		s.saved[r.Zone] = v
		p.after(2, func() { p.acknowledge(p.zones[r.Zone], s, v, r.Epoch) })
		return true
	case "reported":
		sent := report{r.Status, p.now}
		if len(s.changes) > 0 && (p.header.Polled == 0 || s.remote) {
			sent.at = s.changes[0]
		}
		if r.Level > s.wish {
			s.roseAt, s.wishedBefore = p.now, s.wish
		}
		s.reports[s.version(r.Boot, r.Seq)], s.wish, s.changes = sent, r.Level, nil
	case "limited":
		if r.Level == len(s.Bands) && s.limit == r.Level { // only a loss of power, or its end, repeats that
			s.powered = p.now
		}
		s.limit, s.byHand = r.Level, s.byHand && r.Level == 0
	case "local", "remote":
		s.owned = r.K == "local"
	case "moved":
		if s.stands, s.movedAt = r.Position, p.now; s.Control == spec.Switched {
			p.judgePermit(s, r)
		} else if r.Level > s.position && !r.ByHand {
			p.check("transfer permit", s.limit > 0 && s.Refused == "", "%s moved without a permit", s.name)
		}
		s.position, s.byHand = r.Level, r.ByHand && r.Level > 0 && s.limit == 0
	default:
		return false
	}
	for _, z := range s.zones {
		z.dirty = true
	}
	return true
}

func (p *part) acknowledge(z *zone, s *site, v version, epoch uint64) {
	held := z.held[s.Index]
	for len(held) > 0 && held[len(held)-1].epoch > epoch {
		held = held[:len(held)-1]
	}
	included := z.epochs[epoch] != nil && len(held) > 0 && held[len(held)-1].compare(v) >= 0
	p.check("P2 acknowledged", included, "%s was told that epoch %d of zone %d has its report %v, which it has not", s.name, epoch, z.Index, v)
}

// judgeBacklog checks that a calm zone has left nothing old unsaved.
func (p *part) judgeBacklog(z *zone) {
	if !p.begun || !p.calm(z, p.now-spec.Patience) {
		return
	}
	for _, s := range z.sites {
		if _, dead := s.outage["down"]; dead {
			continue // with a machine lost for good, and so beyond any acknowledgement
		}
		next := version{len(s.boots), 1}
		if saved := s.saved[z.Index]; saved.life == next.life {
			next.seq = saved.seq + 1
		}
		sent, unsaved := s.reports[next]
		p.check("convergence", !unsaved || p.now-sent.at < spec.Patience, "zone %d has not saved report %v of %s", z.Index, next, s.name)
	}
}
