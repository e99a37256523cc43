package diary

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks that a person at a relay wins.

// The kinds of entry that a person makes.
const (
	Local = "local" // Value is 1 when they take control of the relay Node, and 0 when they hand it back
	Panel = "panel" // they put it on group Value
)

type visit struct {
	// local lasts while they have control, and chosen while the relay is on a group of their choice.
	local, chosen bool
	// found is the default that the relay had when they came, at came. left is their last act.
	found      int
	came, left time.Duration
}

func (j *judge) judgePerson(e Entry) {
	v := j.visits[e.Node]
	switch {
	case e.Kind == Local:
		if v.local = e.Value == 1; v.local && !v.chosen {
			_, _, relay := j.relay(e.Node)
			v.found, v.came = relay.Fallback(j.kept(e.Node)), e.T
		}
		v.left = e.T
	case e.Kind == Panel:
		v.chosen, v.left = e.Value != v.found, e.T
		j.values[e.Node] = append(j.values[e.Node], e)
	case e.Kind == Select && v.local:
		j.judgeSelection("person wins", e.Node, "local control", e.Code)
	case e.Kind == Group && v.chosen:
		_, _, relay := j.relay(e.Node)
		released := slices.ContainsFunc(j.orders[e.Node], func(o *order) bool { return !o.held && (o.epochs == nil || o.confirmed > v.came) })
		lapsed := relay.Leased(j.kept(e.Node)) && e.Value == len(relay.Ladder)
		j.check("person wins", lapsed || released, "the gateway of %s takes it from a person's group %d to %d", e.Node, j.kept(e.Node), e.Value)
		v.chosen, v.left = false, e.T
	case e.Kind == Group && e.Op == "grant":
		v.left = 0
	default:
		return
	}
	j.visits[e.Node] = v
}

// excused reports whether the promises leave a relay out. Its backups may keep their leases for a while after a person has gone.
//
// P1 leaves out a relay that a person has, and its pairs, until it is back on its default. It does so for 5 s more, unless its zone moves it first.
//
//reference:audit What a check allows
func (j *judge) excused(node string) bool {
	v := j.visits[node]
	return v.local || v.chosen || v.left > 0 && j.now < v.left+spec.Fallback
}

// known reports whether a person has had a relay for long enough that its zone must know.
func (j *judge) known(node string, at time.Duration) bool {
	v := j.visits[node]
	return v.local && v.came < at-notice && len(j.outage(node)) == 0 && j.healed[node] < v.came
}

// judgeLeases wants none in a zone in which a person has a relay.
func (j *judge) judgeLeases() {
	for node := range j.visits {
		if !j.known(node, j.now) {
			continue
		}
		zone, _, _ := j.relay(node)
		for i, r := range j.plan.Zones[zone].Relays {
			if other := relayNode(zone, i); !j.picked[other] {
				j.check("leases end", !r.Leased(j.Group(zone, i)), "a person has %s, and %s still has a lease", node, other)
			}
		}
	}
}
