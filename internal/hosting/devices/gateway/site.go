package gateway

import (
	"context"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

// Site is a site's machine and the SunSpec inverter that it governs.
//
// The machine is told of a fall only once the inverter has been limited to the lower band, since
// it gives up its cap at once. And a report, which offers a cap for plan.Promise, leaves only
// while the inverter is within that cap under a revert timer that will outlast the promise.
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
	if err := device.CheckSite(spec.Site.Control); err != nil {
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
	lower := s.hear(now)
	next := s.machine.Step(now)
	limit := s.limit(now)
	switch seen := s.limiter.instruct(min(limit, lower)); {
	case !seen.reached:
		s.outbox.discard()
	case s.borneOut(now, seen, limit):
		s.outbox.release(node.Never)
	}
	if limit < s.site.Top() || lower < limit {
		next = min(next, now+refresh) // to notice the end of the promise
	}
	return next
}

// limit is the level that the machine holds the site to.
func (s *Site) limit(now node.Time) plan.Level {
	if s.bound(now) {
		return s.machine.Limit()
	}
	return s.site.Top()
}

func (s *Site) bound(now node.Time) bool {
	return s.site.Control == plan.Permit && s.machine.Bound(now)
}

func (s *Site) borneOut(now node.Time, seen measurement, level plan.Level) bool {
	return level == s.site.Top() || seen.level <= level && now+plan.Promise <= seen.until
}

// hear passes the inverter's status to the machine. If that is a fall which must wait, it
// returns the level to bring the inverter to first, and otherwise the top.
func (s *Site) hear(now node.Time) plan.Level {
	seen := s.limiter.look()
	if !seen.reached {
		return s.site.Top()
	}
	wish, moved := s.site.Wish(s.wish, seen.status), int(seen.status.Output-s.told.Output)
	if s.bound(now) && wish < s.machine.Limit() && !s.borneOut(now, s.limiter.instruct(wish), wish) {
		return wish
	}
	if !s.known || wish != s.wish || max(moved, -moved) >= s.limiter.device.Deadband {
		s.known, s.told, s.wish = true, seen.status, wish
		s.machine.Set(now, seen.status)
	}
	return s.site.Top()
}
