package world

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const loneLease = 4500 * time.Millisecond

// Doctor returns the plan that nodes are given under a control. The checker keeps the true one.
//
// The test bed makes a control by doctoring the nodes' plan or their surroundings. A deployed node has no code for any of them.
//
//reference:scenarios Controls
func Doctor(p *plan.Plan, control history.Control) *plan.Plan {
	doctored := *p
	doctored.Zones = slices.Clone(p.Zones)
	for i, zone := range p.Zones {
		if zone != nil {
			doctored.Zones[i] = DoctorZone(zone, control)
		}
	}
	return &doctored
}

// DoctorZone is Doctor for one zone.
func DoctorZone(zone *plan.Zone, control history.Control) *plan.Zone {
	if control != history.AlwaysDefault && control != history.LoneFallback {
		return zone
	}
	doctored := *zone
	doctored.Relays = slices.Clone(zone.Relays)
	for i := range doctored.Relays {
		switch r := &doctored.Relays[i]; {
		case control == history.AlwaysDefault:
			r.Timeout = 0
		case r.Leased():
			// Every lease is as long as the next, and a backup's may end after its primary's.
			r.Lease, r.Timeout, r.Stagger = loneLease, loneLease/2, -loneLease/2
		}
	}
	return &doctored
}

// Turnstile is the per-change control. It lets one datagram from an agent's sites through for each
// round of the protocol, so that no two changes share one.
type Turnstile struct{ free time.Duration }

// Pass returns when a datagram that arrives at a time gets through.
func (t *Turnstile) Pass(at time.Duration, n *scenario.Network) time.Duration {
	const sync = 2 * time.Millisecond
	at = max(at, t.free)
	t.free = at + 2*(n.Delay+n.Jitter) + sync
	return at
}

// AgentsZone returns what an agent is given of a doctored zone. Under the unordered control, no move in it waits for another.
// The agent's tables must still come from the original, so that it heads for the right groups.
func AgentsZone(zone *plan.Zone, control history.Control) *plan.Zone {
	if control != history.Unordered {
		return zone
	}
	z := *zone
	z.Pairs, z.Modes = slices.Clone(z.Pairs), slices.Clone(z.Modes)
	for i := range z.Pairs {
		z.Pairs[i].Ordered = false
	}
	for i := range z.Modes {
		moves := slices.Clone(z.Modes[i].Moves)
		for j := range moves {
			moves[j].After = nil
		}
		z.Modes[i].Moves = moves
	}
	return &z
}
