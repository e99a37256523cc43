package site

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// watchInterval is the longest between two readings of switchgear, in case a report is lost.
const watchInterval = time.Second

// Switch is the node of a transfer or an island in zones that have modes. It makes no promise that
// can run out: it opens at any time, closes only on its zones' permits, and so never frees itself.
// It is a node.Machine and a device.SwitchNode.
type Switch struct{ *Site }

// gear is a switch's state beyond a site's.
type gear struct {
	// equipment is nil at a remote switch, whose operator makes the moves that it is told that it may.
	equipment device.Switch
	write     time.Duration

	device.SwitchReading
	// known says that the reading is the last, and that no move can still take effect.
	known, pending, stale bool
	command               device.SwitchCommand
	sent, quietUntil      node.Time
	// declined stands until the request is withdrawn.
	declined node.Declined
	// byHand is set while a remote switch is closed on its operator's word alone, with no permit yet.
	byHand bool
	// ordered is set from an operator's request until the switchgear is seen to have it, and order is its next write.
	ordered bool
	order   device.SwitchCommand
}

// permits is what one zone allows a switch, by the newest grant of its newest term.
type permits struct {
	wire.SwitchGrant
	term uint64
	// isolates is set if the zone's mode for this switch is not proven with it Home.
	isolates bool
}

// StartSwitch returns a node that has just started beside switchgear with this write bound. It adopts
// the position that it finds, and holds no permit.
func StartSwitch(now node.Time, cfg node.Config, spec Spec, write time.Duration, equipment device.Switch) Switch {
	spec.Remote = false
	s := New(now, cfg, spec)
	s.gear.equipment, s.gear.write, s.gear.quietUntil = equipment, write, now+node.AtMost(write)
	s.told = map[node.ID]request{}
	return Switch{s}
}

// Answered implements device.SwitchNode.
func (s Switch) Answered(now node.Time, a device.SwitchAnswer) {
	g := s.gear
	node.Assert(g.pending, "an answer follows a command")
	made := a.Outcome == device.Done && a.Reading != nil && g.command.Shown(*a.Reading)
	if g.pending = false; g.command.Writes() && !made && a.Outcome != device.Refused {
		g.quietUntil = now + node.AtMost(g.write)
	}
	if g.known = a.Reading != nil && g.sent >= g.quietUntil; g.known {
		s.stand(now, *a.Reading)
	}
}

// Changed implements device.SwitchNode.
func (s Switch) Changed(node.Time) { s.gear.stale = true }

// stand takes in how the switchgear stands. Its request is the site's status.
func (s *Site) stand(now node.Time, reading device.SwitchReading) {
	g, asked := s.gear, s.gear.Asks
	if g.SwitchReading = reading; s.seq == 0 || asked != g.Asks {
		g.declined = node.Declined{}
		status := plan.Status{}
		if g.Asks {
			status = plan.Status{Connected: true, Output: plan.FullOutput}
		}
		s.Set(now, status)
	}
	s.settle(now)
}

// tell takes a remote switch's request from its operator, who has opened it first, unless it is already where they want it.
func (s *Site) tell(now node.Time, asks, already bool) {
	g := s.gear
	reading := device.SwitchReading{Position: g.Position, Asks: asks}
	// A repeat changes nothing, but a position that had no permit must not pass for leave to close there again.
	if !g.known || asks != g.Asks || g.byHand {
		reading.Position = plan.Open
	}
	if asks && already {
		reading.Position = plan.Away
	} else if already {
		reading.Position = plan.Home
	}
	g.known, g.byHand = true, already
	s.stand(now, reading)
	s.operate(now)
}

// permit takes in a zone's newest permits.
func (s *Site) permit(p *promise, grant *wire.SiteGrant) {
	if grant.Term == p.permits.term && grant.Switch.Number <= p.permits.Number {
		return
	}
	p.permits.term, p.permits.SwitchGrant = grant.Term, *grant.Switch
	if g, why := s.gear, grant.Switch.Declined; why != 0 && g.Asks && g.declined.Reason == 0 && grant.WishNumber == s.wishNumber {
		g.declined = node.Declined{Zone: p.leader.Zone, Reason: why}
		s.cfg.Outside.Emit(g.declined)
	}
}

func (s *Site) all(holds func(permits) bool) bool {
	return !slices.ContainsFunc(s.zones, func(p promise) bool { return !holds(p.permits) })
}

// destination is where the switchgear should move to next, or else where it is.
func (s *Site) destination() plan.Position {
	g := s.gear
	asking := g.Asks && g.declined.Reason == 0 && s.site.Refused == ""
	// An island whose groups suit the grid too need not pass through Open.
	live := s.site.Island && s.all(func(p permits) bool { return !p.isolates })
	switch {
	case live && g.Position == plan.Away && !g.Asks:
		return plan.Home
	case g.Position == plan.Away && !g.Asks:
		return plan.Open
	// A zone cannot follow an island until its tie is open. A remote one is open only on its operator's word.
	case g.Position == plan.Away && g.equipment != nil && !s.all(func(p permits) bool { return p.Declined != node.Islanded }):
		return plan.Open
	case g.Position == plan.Open && !g.Asks && s.all(func(p permits) bool { return p.Home || !p.isolates }):
		return plan.Home
	case (g.Position == plan.Open || live) && asking && s.all(func(p permits) bool { return p.Away }):
		return plan.Away
	// The load is cut off only once nothing but the isolated zone's own moves is left to wait for.
	case g.Position == plan.Home && asking && s.all(func(p permits) bool { return p.Away || p.isolates && p.Accepted }):
		return plan.Open
	}
	return g.Position
}

// operate gives the switchgear its next command, if one is due. It returns when to look again.
func (s *Site) operate(now node.Time) node.Time {
	g := s.gear
	if g.equipment == nil {
		for g.known && s.destination() != g.Position {
			g.Position = s.destination()
		}
		g.byHand = g.byHand && !s.all(func(p permits) bool { return g.Asks && p.Away || !g.Asks && p.Home })
		s.settle(now)
		return node.Never
	}
	due, command := g.sent+watchInterval, device.SwitchCommand{}
	switch to := s.destination(); {
	case g.pending:
		return node.Never
	case !g.known:
		due = max(g.quietUntil, g.sent+retryInterval/2)
	case g.stale:
		due = now
	case g.order.Ask:
		due, command = now, g.order
	case to != g.Position:
		if due, command = now, (device.SwitchCommand{Move: true, To: to}); g.command == command {
			due = g.sent + retryInterval
		}
	}
	if now < due {
		return due
	}
	g.command, g.sent, g.pending, g.stale, g.known = command, now, true, false, g.known && !command.Writes()
	g.order = device.SwitchCommand{}
	g.equipment.Do(command)
	return node.Never
}

// standing is a switch's part of a report to a zone. Zones are asked in ascending order, each once
// those before it have accepted, so two switches cannot each get half of what both need.
func (s *Site) standing(p *promise) wire.SwitchReport {
	g := s.gear
	report := wire.SwitchReport{Position: g.Position, Asking: g.Asks && g.declined.Reason == 0}
	if p.permits.term == p.leader.Term {
		report.Answered = p.permits.Number
	}
	for i := 0; &s.zones[i] != p; i++ {
		// A zone that has accepted is kept, whatever the others' leaders have said lately.
		report.Asking = report.Asking && (s.zones[i].permits.Accepted || p.permits.Accepted)
	}
	return report
}
