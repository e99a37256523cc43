package feeder

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// Mishap is something that befalls a device, a gateway or the deployment.
type Mishap string

// The mishaps.
const (
	RefusedWrite      Mishap = "refused-write"
	SlowSwitch        Mishap = "slow-switch"
	DroppedConnection Mishap = "dropped-connection"
	DeadGateway       Mishap = "dead-gateway"
	DeadPlainGateway  Mishap = "dead-plain-gateway"
	// Panel puts a relay on its default, where that harms no backup.
	Panel Mishap = "panel"
	// CarelessPanel puts a backup on its fastest group. No gateway can prevent that, so P1
	// is broken until it has been undone.
	CarelessPanel Mishap = "careless-panel"

	SiteRefusedWrite      Mishap = "site-refused-write"
	SiteSlowLimit         Mishap = "site-slow-limit"
	SiteDroppedConnection Mishap = "site-dropped-connection"
	SiteDeadGateway       Mishap = "site-dead-gateway"

	RotateKeys     Mishap = "rotate-keys"
	ReplaceMachine Mishap = "replace-machine"
)

// Survivable lists the mishaps under which every promise must hold.
func Survivable() []Mishap {
	return []Mishap{
		SiteDeadGateway, RotateKeys, RefusedWrite, SlowSwitch, DroppedConnection, Panel, DeadGateway,
		SiteSlowLimit, DeadPlainGateway, SiteRefusedWrite, SiteDroppedConnection, ReplaceMachine,
	}
}

// Outcome is one mishap that happened.
type Outcome struct {
	Mishap Mishap
	Node   node.ID
	// Undone is how long a relay stayed on the group chosen at its panel, or a dead gateway's
	// inverter stayed limited. It is 0 for other mishaps.
	Undone time.Duration
}

// Each outlasts what it is meant to test: a lease, a promise, or only some switches.
const (
	pastLease   = 6 * time.Second
	pastPromise = 16 * time.Second
	awhile      = 3 * time.Second
)

// calm is how long before the end the last mishap may begin, if the run is long enough to
// show every one healed.
const calm = 40 * time.Second

// schedule spaces the mishaps out. Each happens at least once, time allowing.
func (y *yard) schedule(end time.Duration) {
	for i, at := 0, y.now+y.Gap; len(y.Mishaps) > 0 && (i < len(y.Mishaps) || at < end-calm); i, at = i+1, at+y.Gap {
		y.agenda.Add(at, func() { y.attempt(y.Mishaps[i%len(y.Mishaps)]) })
	}
}

func (y *yard) after(wait time.Duration, action func()) { y.agenda.Add(y.now+wait, action) }

// attempt waits until there is a victim to whom the mishap matters.
func (y *yard) attempt(mishap Mishap) {
	victims := slices.DeleteFunc(slices.Clone(y.all), func(m *member) bool { return m.struck || !y.matters(mishap, m) })
	if len(victims) == 0 {
		y.after(50*time.Millisecond, func() { y.attempt(mishap) })
		return
	}
	m := victims[y.random.IntN(len(victims))]
	y.outcomes = append(y.outcomes, Outcome{Mishap: mishap, Node: m.id})
	switch mishap {
	case RefusedWrite:
		m.relay.Refuse(true)
		y.lasts(m, mishap, pastLease, func() { m.relay.Refuse(false) })
	case SlowSwitch:
		m.relay.Slow(600 * time.Millisecond)
		y.lasts(m, mishap, pastLease, func() { m.relay.Slow(0) })
	case SiteRefusedWrite:
		m.inverter.Refuse(true)
		y.lasts(m, mishap, awhile, func() { m.inverter.Refuse(false) })
	case SiteSlowLimit:
		m.inverter.Slow(90 * time.Millisecond)
		y.lasts(m, mishap, pastLease, func() { m.inverter.Slow(0) })
	case DroppedConnection:
		m.port.Drop(time.Hour)
		y.lasts(m, mishap, pastLease, func() { m.port.Drop(0) })
	case SiteDroppedConnection:
		m.port.Drop(time.Hour)
		y.lasts(m, mishap, awhile, func() { m.port.Drop(0) })
	case DeadGateway, DeadPlainGateway:
		m.stop()
		y.lasts(m, mishap, pastLease, func() { y.fail(y.start(m)) })
	case SiteDeadGateway:
		m.stop()
		y.lasts(m, mishap, pastPromise, func() { y.fail(y.start(m)) })
		y.time(func() bool { return m.inverter.State().Limit < plan.FullOutput })
	case Panel:
		y.panel(m, mishap, m.top)
	case CarelessPanel:
		y.panel(m, mishap, 1)
	case RotateKeys:
		y.rotateKeys()
	case ReplaceMachine:
		y.replaceMachine(m)
	}
}

func (y *yard) matters(mishap Mishap, m *member) bool {
	switch mishap {
	case RotateKeys, ReplaceMachine:
		return m.id.Role() == node.RoleAgent && !y.operating
	case SiteRefusedWrite, SiteSlowLimit, SiteDroppedConnection, SiteDeadGateway:
		return m.inverter != nil && m.inverter.State().Limit < plan.FullOutput
	}
	if m.relay == nil || m.elements.PickedUp() {
		return false
	}
	ordered := func(has func(plan.Pair) int) bool {
		return slices.ContainsFunc(y.plan.Zones[m.id.Zone()].Pairs, func(p plan.Pair) bool { return p.Ordered && has(p) == m.id.Index() })
	}
	switch group := m.relay.Group(); mishap {
	case DeadPlainGateway:
		return m.relay.Device("", "").Watchdog == ""
	case Panel:
		return group < m.top && !ordered(func(p plan.Pair) int { return p.Primary })
	case CarelessPanel:
		return group > 1 && ordered(func(p plan.Pair) int { return p.Backup })
	default:
		return group < m.top
	}
}

// lasts records a mishap, and ends it later. A device that its gateway cannot reach still
// works, so to the checker it is a node cut off, which must fall back in time.
func (y *yard) lasts(m *member, mishap Mishap, length time.Duration, end func()) {
	kind := string(mishap)
	if slices.Contains([]Mishap{DroppedConnection, DeadGateway, DeadPlainGateway, SiteDroppedConnection, SiteDeadGateway}, mishap) {
		kind = "partition"
	}
	y.failures++
	id := y.failures
	m.struck = true
	y.note(history.Record{Kind: history.Inject, ID: id, Text: string(mishap), Failure: &history.Failure{Kind: kind, Nodes: []node.ID{m.id}}})
	y.after(length, func() {
		y.note(history.Record{Kind: history.Heal, ID: id})
		m.struck = false
		end()
	})
}

func (y *yard) panel(m *member, mishap Mishap, group plan.Group) {
	y.lasts(m, mishap, time.Second, func() {})
	m.relay.Panel(group)
	y.time(func() bool { return m.relay.Group() == group })
}

// time notes, in the newest outcome, for how long something goes on. It may be over by a tick.
func (y *yard) time(goesOn func() bool) {
	outcome, since := len(y.outcomes)-1, y.now
	var watch func()
	watch = func() {
		if y.outcomes[outcome].Undone = y.now - since; goesOn() {
			y.after(tick, watch)
		}
	}
	y.after(tick, watch)
}
