package rival

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

const (
	// After a burst, a busy site's news goes out once a round trip, within these bounds. They are epochrelay's.
	leastNewsInterval, longestNewsInterval = 10 * time.Millisecond, 100 * time.Millisecond
	// renewalInterval is how often a site is called, and its limit written again.
	renewalInterval = plan.Promise / 4
	// failedInterval paces commands that fail.
	failedInterval = 50 * time.Millisecond
)

// Reporter is the part of a site's node that talks to the controllers. By itself it is the node of a transfer that
// nobody asks for.
type Reporter struct {
	uplink
	site plan.Site
	// state is what it would report now, and told what it last did.
	state, told report
	granted     grant
	pace        node.Pace
	retry       retry
}

// NewReporter returns a node that has just started. One report serves all of its zones.
func NewReporter(now node.Time, config node.Config, spec site.Spec) *Reporter {
	r := &Reporter{uplink: newUplink(now, config, spec.Site.Zones[0], spec.Agents[0]), site: spec.Site}
	r.state.Site, r.state.Boot = spec.Site.Index, config.Boot
	return r
}

func (r *Reporter) set(status plan.Status) {
	wish := r.site.Wish(r.state.Wish, status)
	if wish < r.state.Wish {
		r.state.Falls++
	}
	r.state.Seq, r.state.Status, r.state.Wish = r.state.Seq+1, status, wish
	r.config.Outside.Emit(node.Reported{Boot: r.state.Boot, Seq: r.state.Seq, Status: status, Wish: wish})
}

// Receive implements node.Machine.
func (r *Reporter) Receive(now node.Time, datagram []byte) {
	var g grant
	if !r.take(now, datagram, &g, &g.Term) || g.Term == r.granted.Term && (g.Number < r.granted.Number || g.Saved < r.granted.Saved) {
		return
	}
	if g.Saved > r.granted.Saved {
		r.retry = retry{} // the leader lives, so the wait for the rest starts afresh
		for _, zone := range r.site.Zones {
			r.config.Outside.Emit(node.Saved{Zone: zone, Boot: r.state.Boot, Seq: g.Saved, Epoch: g.Epoch})
		}
	}
	g.Saved = max(g.Saved, r.granted.Saved)
	if r.granted = g; g.Falls == r.state.Falls && g.Permit > r.state.Cap {
		// The controller counts on this already, so it is no news.
		r.state.Cap, r.told.Cap = g.Permit, max(r.told.Cap, g.Permit)
	}
}

// Step implements node.Machine.
func (r *Reporter) Step(now node.Time) node.Time {
	if r.leader == 0 {
		return node.Never
	}
	r.state.Term = r.term
	trip, next := r.RoundTrip(r.leader), node.Never
	if interval := min(max(leastNewsInterval, trip), longestNewsInterval); r.state != r.told {
		if next = r.pace.Ready(interval); now >= next || r.state.Term != r.told.Term {
			r.pace.Spend(now, interval)
			r.state.Number++
			r.told, next = r.state, node.Never
			r.Insist(now, r.leader, &r.told)
			// News ends a long back-off, but must not put off the repeats that reach the next leader.
			if r.retry.tries > 2 {
				r.retry = retry{}
			}
		}
	}
	if !r.waiting() {
		r.retry = retry{}
		return next
	}
	if r.retry.tries == 0 {
		r.retry.sent(now, 2, trip)
	}
	if now >= r.retry.at {
		// To all, so that whoever is elected next has the status for its first write.
		for _, controller := range r.controllers {
			r.Send(now, controller, &r.told)
		}
		r.retry.sent(now, 2, trip)
	}
	return min(next, r.retry.at)
}

func (r *Reporter) waiting() bool {
	unanswered := r.granted.Term != r.told.Term || r.granted.Number < r.told.Number || r.granted.Saved < r.told.Seq
	if r.site.Control == plan.Switched {
		return unanswered || r.told.Position == plan.Open && !r.granted.Close
	}
	return unanswered || r.state.Cap < r.state.Wish
}

// Site is an inverter's node: a node.Machine and a device.SiteNode. It rises only on a permit, and its cap falls
// only once the inverter has obeyed.
type Site struct {
	*Reporter
	spec     device.SiteSpec
	inverter device.Site
	reading  *device.SiteReading
	// command is the last given, at sent. The last write that worked is obeyed from obeyedAt.
	command                   device.SiteCommand
	sent, writtenAt, obeyedAt node.Time
	pending, failed           bool
}

// NewSite returns a node that has just started beside its inverter.
func NewSite(r *Reporter, spec device.SiteSpec, inverter device.Site) *Site {
	r.state.Cap = r.site.Top()
	return &Site{Reporter: r, spec: spec, inverter: inverter, obeyedAt: node.Never}
}

// Answered implements device.SiteNode.
func (s *Site) Answered(now node.Time, a device.SiteAnswer) {
	s.pending, s.failed = false, a.Outcome != device.Done || a.Reading == nil || s.command.Write && a.Reading.Level != s.command.Level
	if s.command.Write && !s.failed {
		s.writtenAt, s.obeyedAt = s.sent, now+s.spec.Obey
	}
	s.Changed(now, a.Reading)
}

// Silent implements device.SiteNode.
func (s *Site) Silent(now node.Time) { s.Changed(now, nil) }

// Changed implements device.SiteNode.
func (s *Site) Changed(_ node.Time, reading *device.SiteReading) {
	if s.reading = reading; reading == nil {
		return
	}
	s.state.Cap = max(s.state.Cap, reading.Level)
	moved := int(reading.Offered.Output) - int(s.state.Status.Output)
	if s.state.Seq == 0 || s.site.Wish(s.state.Wish, reading.Offered) != s.state.Wish || moved != 0 && max(moved, -moved) >= s.spec.Deadband {
		s.set(reading.Offered)
	}
}

// Step implements node.Machine.
func (s *Site) Step(now node.Time) node.Time {
	next := s.drive(now)
	if s.state.Seq == 0 {
		return next
	}
	return min(next, s.Reporter.Step(now))
}

func (s *Site) drive(now node.Time) node.Time {
	if s.pending {
		return node.Never
	}
	level, due, obeyed := min(s.state.Wish, s.state.Cap), node.Never, node.Never
	command := device.SiteCommand{Write: s.reading != nil, Level: level}
	if level < s.site.Top() {
		command.Revert = plan.Promise
	}
	switch {
	case s.failed:
		due = s.sent + failedInterval
	case s.reading == nil || s.reading.Level != level:
		due = now
	case level < s.site.Top() && s.heard > s.writtenAt:
		due = s.writtenAt + renewalInterval
	}
	if s.reading != nil && s.reading.Level == level && s.state.Cap > level {
		if obeyed = s.obeyedAt; now >= obeyed {
			s.state.Cap, obeyed = level, node.Never
		}
	}
	if now < due {
		return min(due, obeyed)
	}
	if level != s.command.Level {
		s.obeyedAt = node.Never
	}
	s.command, s.sent, s.pending = command, now, true
	s.inverter.Do(command)
	return node.Never
}

// Switch is a tie's node: a node.Machine and a device.SwitchNode. It opens at any time, and closes on a permit.
type Switch struct {
	*Reporter
	gear device.Switch
	// known is cleared by a report, or a command that failed.
	known, pending bool
	restUntil      node.Time
	command        device.SwitchCommand
}

// NewSwitch returns a node that has just started beside its switchgear.
func NewSwitch(r *Reporter, gear device.Switch) *Switch { return &Switch{Reporter: r, gear: gear} }

// Changed implements device.SwitchNode.
func (s *Switch) Changed(node.Time) { s.known = false }

// Answered implements device.SwitchNode.
func (s *Switch) Answered(now node.Time, a device.SwitchAnswer) {
	if s.pending = false; a.Reading == nil || s.command.Move && !s.command.Shown(*a.Reading) {
		s.known, s.restUntil = false, now+failedInterval
		return
	}
	if s.state.Position = a.Reading.Position; s.state.Seq == 0 || a.Reading.Asks != s.state.Status.Connected {
		var status plan.Status
		if a.Reading.Asks {
			status = plan.Status{Connected: true, Output: plan.FullOutput}
		}
		s.set(status)
	}
}

// Step implements node.Machine.
func (s *Switch) Step(now node.Time) node.Time {
	next, wanted := node.Never, plan.Home
	if s.state.Seq > 0 {
		next = s.Reporter.Step(now)
	}
	if s.state.Status.Connected {
		wanted = plan.Away
	}
	var command device.SwitchCommand
	switch {
	case s.pending:
		return next
	case now < s.restUntil:
		return min(next, s.restUntil)
	case !s.known:
	case s.state.Position != wanted && s.state.Position != plan.Open:
		command = device.SwitchCommand{Move: true, To: plan.Open}
	case s.state.Position == plan.Open && s.granted.Close && s.granted.Saved == s.state.Seq:
		command = device.SwitchCommand{Move: true, To: wanted}
	default:
		return next
	}
	s.command, s.pending, s.known = command, true, true
	s.gear.Do(command)
	return next
}
