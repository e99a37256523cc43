package gateway

import (
	"context"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// deadband is the least change of output that is worth saving by itself, in thousandths.
const deadband = 10

// Promiser is a site's state machine.
type Promiser interface {
	node.Machine
	Set(now node.Time, status plan.Status)
	Limit() plan.Level
	// Bound reports whether any promise holds the site to its limit.
	Bound(now node.Time) bool
}

// Site is a site's machine and the SunSpec inverter that it governs.
//
// A report offers a cap for plan.Promise. It leaves only once the inverter has been measured
// within that cap, under a revert timer that will outlast the promise. So a zone never hears
// of a lower cap before it is true, and the cap stays true if the gateway dies.
type Site struct {
	machine Promiser
	site    *plan.Site
	outbox  outbox
	limiter *limiter

	told plan.Status
	wish plan.Level
}

// NewSite builds a machine for a site. Run must be started too.
func NewSite(host Host, device Device, site *plan.Site, build func(node.Outside) Promiser) (*Site, error) {
	if err := device.CheckSite(); err != nil {
		return nil, err
	}
	s := &Site{site: site, outbox: outbox{Outside: host.Outside}, limiter: newLimiter(host, device.withDefaults(), site)}
	s.machine = build(&s.outbox)
	s.machine.Set(host.Now(), s.told)
	return s, nil
}

// Run talks to the device until the context ends.
func (s *Site) Run(ctx context.Context) { s.limiter.run(ctx) }

// Receive implements node.Machine.
func (s *Site) Receive(now node.Time, datagram []byte) { s.machine.Receive(now, datagram) }

// Step implements node.Machine.
func (s *Site) Step(now node.Time) node.Time {
	if seen := s.limiter.look(); seen.reached {
		s.tell(now, seen.status)
	}
	next := s.machine.Step(now)
	level := s.site.Top()
	if s.site.Control == plan.Permit && s.machine.Bound(now) {
		level = s.machine.Limit()
	}
	switch seen := s.limiter.instruct(level); {
	case !seen.reached:
		s.outbox.discard()
	case level == s.site.Top() || seen.level <= level && now+plan.Promise <= seen.until:
		s.outbox.release()
	}
	return next
}

func (s *Site) tell(now node.Time, status plan.Status) {
	wish, moved := s.site.Wish(s.wish, status), status.Output-s.told.Output
	if wish != s.wish || max(moved, -moved) >= deadband {
		s.told, s.wish = status, wish
		s.machine.Set(now, status)
	}
}
