package timeline

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// firstAimed keeps the numbers of aimed failures apart from those of a Stream.
const firstAimed = 1 << 24

// Aims holds one station's failures that wait for a record of the history, such as an election.
// Chance alone would seldom put a failure within the millisecond that follows one.
type Aims struct {
	Agenda[Failure]
	stream  *Stream
	waiting []*occurrence
	count   int
}

// Aims returns a station's aimed failures. Their times count from the scenario's start.
func (t *Timeline) Aims(station *Station) *Aims {
	a := &Aims{stream: &Stream{timeline: t, station: station}, count: firstAimed}
	for i := range t.Scenario.Events {
		if t.Scenario.Events[i].On != "" {
			a.waiting = append(a.waiting, a.stream.occurrence(i, 0))
		}
	}
	return a
}

// Hear puts on the agenda every failure that was waiting for a record.
func (a *Aims) Hear(now time.Duration, r *history.Record) {
	if r.Node == 0 {
		return
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(o *occurrence) bool {
		if now < o.At || o.On != string(r.Kind) {
			return false
		}
		if now <= o.At+o.Wait {
			for _, id := range a.targets(o, r.Node) {
				a.count++
				u := Failure{Number: a.count, Event: o.Event, Node: id, Direction: o.direction()}
				a.Add(now+o.Lag, u)
				u.End = true
				a.Add(now+o.Lag+o.For, u)
			}
		}
		return true
	})
}

// targets picks from the zones of a record's subject.
//
// The target `subject` is the record's own node. Any other target is picked from that node's zones.
//
//reference:scenarios Aimed failures
func (a *Aims) targets(o *occurrence, subject node.ID) (targets []node.ID) {
	if o.Target == scenario.Subject {
		return []node.ID{subject}
	}
	if o.Kind == scenario.NetworkFault {
		return []node.ID{0}
	}
	station := a.stream.station
	switch server, isAgent := station.Servers[subject]; {
	case o.Target == scenario.Server && isAgent:
		return station.onServers(func(other int) bool { return other == server })
	case o.Target == scenario.Server:
		return a.stream.wholeTargets(o)
	case o.Target == scenario.Substation:
		return station.field()
	}
	for local, zone := range a.stream.station.Zones {
		if !slices.Contains(slices.Concat(node.Agents(zone), node.Relays(zone), sites(zone.Sites)), subject) {
			continue
		}
		members, _, _ := a.stream.members(o.Event, local)
		for i, id := range members {
			if o.dice.rank(i, len(members)) < o.Count && !slices.Contains(targets, id) {
				targets = append(targets, id)
			}
		}
	}
	return targets
}
