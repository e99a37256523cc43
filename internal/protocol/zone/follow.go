package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A switch that opens along with another may only show the same line, and so bars nothing. That goes by when each node saw its
// switch leave home, never by when the zone heard of it. A follower keeps the benefit of a doubt only until the next roll ends that.

// followsWithin is how close in time to a switch's opening another may show the same line.
const followsWithin = 3 * time.Second

// departure is what a leader knows of when a switch left home.
type departure struct {
	// opensUntil is when another switch's controller will have shown the line that this one opens.
	opensUntil node.Time
	// heardOf is a time since which it has reported.
	heardOf node.Time
	// left is the node's own date, or 0. earliest and latest bound that on the leader's clock.
	left, earliest, latest node.Time
	// found says that it has not been home in this term.
	found bool
}

// inherit takes up a switch of the log's, which the last leader may just have cleared to open.
func (d *departure) inherit(logged ledger.Switch) {
	d.found = logged.Position != plan.Home
	if !logged.Attended && (logged.State.Ordered() || logged.State == node.InForce) {
		d.opensUntil = node.Never
	}
}

// date narrows the bounds with each report. They outlast the life of the node that gave them.
func (d *departure) date(m *link.Message, report wire.SwitchReport) {
	d.heardOf = m.SentAfter
	age := m.Stamp - report.Left
	switch earliest, latest := m.SentAfter-node.AtMost(age), m.Arrived-node.AtLeast(age); {
	case report.Position == plan.Home:
		d.left, d.found = 0, false
	case report.Left == 0:
	case report.Left == d.left:
		d.earliest, d.latest = max(d.earliest, earliest), min(d.latest, latest)
	default:
		d.left, d.earliest, d.latest = report.Left, earliest, latest
	}
}

// leftWith reports whether two switches that are not home may have left together. Without both dates, only the log can say so.
func (s *switchState) leftWith(other *switchState) bool {
	if s.left != 0 && other.left != 0 {
		return s.earliest <= other.latest+followsWithin && other.earliest <= s.latest+followsWithin
	}
	eitherUnheard := !s.Answered || !other.Answered && other.geared()
	return s.found && other.found || eitherUnheard
}

// lead tells a switch whether another may have opened its line: one whose section is here too, and that opens along with it.
func (sw *switches) lead(now node.Time, s *switchState) wire.Lead {
	leads := func(holds func(*switchState) bool) bool {
		return sw.cutsOff(s) && sw.anyOther(s, func(other *switchState) bool { return !other.standing.Supplied && holds(other) })
	}
	switch home := s.standing.Position == plan.Home; {
	case leads(func(other *switchState) bool {
		inTime := !s.Answered || s.left != 0 && other.heardOf < s.latest+followsWithin
		return !sw.reached(now, other.opensUntil) && (home || other.standing.Position == plan.Home && inTime)
	}):
		return wire.Opening
	case !home && leads(func(other *switchState) bool { return other.standing.Position != plan.Home && s.leftWith(other) }):
		return wire.StillOpen
	}
	return 0
}

// misled reports whether a switch that passes for a follower has yet to answer the word that it is none.
func (sw *switches) misled(now node.Time, s *switchState) bool {
	told := s.sent.Lead == 0 && s.standing.Answered >= s.owed && s.report.Saved == s.report.Seq
	return s.cut == node.Follows && !told && sw.lead(now, s) == 0
}
