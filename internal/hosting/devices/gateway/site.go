package gateway

import (
	"context"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

// deadband is the least change of output that is worth saving by itself, in thousandths.
const deadband = 10

// Site is a site's machine and the SunSpec inverter that it governs.
//
// A report offers a cap for plan.Promise. It leaves only once the inverter has been measured
// within that cap, under a revert timer that will outlast the promise. So a zone never hears
// of a lower cap before it is true, and the cap stays true if the gateway dies.
type Site struct {
	machine *site.Site
	site    *plan.Site
	outbox  outbox
	limiter *limiter

	// told is the machine's status, once known is set.
	known bool
	told  plan.Status
	wish  plan.Level
}

// NewSite returns a gateway that has just started. Run must be started too.
func NewSite(host Host, cfg node.Config, spec site.Spec, device Device) (*Site, error) {
	if err := device.CheckSite(); err != nil {
		return nil, err
	}
	s := &Site{site: &spec.Site, outbox: outbox{Outside: cfg.Outside}, limiter: newLimiter(host, device.withDefaults(), &spec.Site)}
	cfg.Outside = &s.outbox
	// A machine that has just started keeps its site off, and a plant takes minutes to come
	// back. So it starts as one whose last promise is over, and the limiter sits that out.
	s.machine = site.New(host.Now()-plan.Promise, cfg, spec)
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
	if level < s.site.Top() {
		next = min(next, now+refresh) // to notice the end of the promise
	}
	return next
}

func (s *Site) tell(now node.Time, status plan.Status) {
	wish, moved := s.site.Wish(s.wish, status), status.Output-s.told.Output
	if !s.known || wish != s.wish || max(moved, -moved) >= deadband {
		s.known, s.told, s.wish = true, status, wish
		s.machine.Set(now, status)
	}
}
