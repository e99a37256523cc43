package equipment

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Governor is a site's machine, as its plant sees it.
type Governor interface {
	node.Machine
	Set(now node.Time, status plan.Status)
	Inherit(now node.Time, inForce plan.Level)
	Limit() plan.Level
}

// Plant joins a site's machine to the simulated grid.
type Plant struct {
	id       node.ID
	governor Governor
	wiring   Wiring
	ahead    feeds
	// told is the last signal, and seq the last status given to the governor.
	told Signal
	seq  uint64
}

// NewPlant asks the grid for the site's status.
func NewPlant(now time.Duration, id node.ID, governor Governor, wiring Wiring) *Plant {
	wiring.Signal(Signal{Node: id, At: now, Kind: Started})
	return &Plant{id: id, governor: governor, wiring: wiring}
}

// Feed takes in a status. The driver steps the plant next.
func (p *Plant) Feed(f Feed) { p.ahead = append(p.ahead, f) }

// Step stands in for the governor's own Step, which it holds back until the first status.
// It returns when it next needs to be called. Both times are true.
func (p *Plant) Step(now time.Duration, clock *Clock) time.Duration {
	for p.ahead.due() <= now {
		f := p.ahead.take()
		if p.seq == 0 && f.InForce > 0 {
			p.governor.Inherit(clock.Read(now), f.InForce)
		}
		p.governor.Set(clock.Read(now), f.Status)
		p.seq = f.Seq
	}
	if p.seq == 0 {
		return p.ahead.due()
	}
	next := clock.When(p.governor.Step(clock.Read(now)))
	if limit := p.governor.Limit(); p.told.Seq != p.seq || p.told.Level != limit {
		p.told = Signal{Node: p.id, At: now, Kind: Limited, Seq: p.seq, Level: limit}
		p.wiring.Signal(p.told)
	}
	return min(next, p.ahead.due())
}
