// Package fixed finds the rival that a plan is measured against: one setting for each relay, for all topologies.
// It keeps every margin and trips on no load, by the proof that modes pass. Among such settings it misses the
// fewest faults, and then has the least mean time in normal running. journal/fixed-setting.md has the reasons.
package fixed

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Topology is one way in which some feeders are fed. Its chain lets every relay that can be set stop tripping.
type Topology struct {
	*bounds.Chain
	// Places gives each of the chain's relays its place in the problem's part, if those differ.
	Places []int
	Normal bool
	// BySource, in an island, says whether the battery's own trips clear a post's lines.
	BySource func(*bounds.Post) bool
}

// Problem is some feeders that must be set together. Its lists of relays follow Part.Relays.
type Problem struct {
	Part       *grid.Part
	Topologies []*Topology
	// Defaults are the plan's, from which the search may start.
	Defaults []protection.Settings
	// Trunk marks the relays of the main lines, which are tried one by one before any other.
	Trunk []bool
	// Selective holds the setting to the plan's own rules in normal running: every relay trips, so that a fault costs
	// the same customers, and with the same room between stages and for inrush. Otherwise it has every freedom of any mode.
	Selective bool
}

func (t *Topology) unit(post *bounds.Post) study.Unit {
	if t.Places == nil {
		return post.Unit
	}
	return study.UnitOf(t.Places[post.Unit.Relay()], post.Unit.Reverse())
}

// graded is a topology's study, with no room asked between delayed stages where the setting is free of that.
func (p *Problem) graded(t *Topology) *study.Study {
	s := *t.Study
	s.Tight = !p.Selective || !t.Normal
	return &s
}

func trips(u study.Unit, s *protection.Settings) bool {
	return u.Element(s, study.Phase).PickupA+u.Element(s, study.Ground).PickupA > 0
}

// eachSpan visits the posts whose lines a relay covers, itself first, and the tripping ones next beyond them.
func eachSpan(relay, from *bounds.Post, rests func(*bounds.Post) bool, visit func(post *bounds.Post, span *bounds.Span, covered bool)) {
	covered := from == relay || rests(from)
	if visit(from, relay.Spans[from], covered); covered {
		for _, child := range from.Children {
			eachSpan(relay, child, rests, visit)
		}
	}
}

// Prove returns the first margin that some settings break, or what they trip on, or nil. They may miss faults.
func (p *Problem) Prove(settings []protection.Settings) *proof.Failure {
	for _, t := range p.Topologies {
		judge := proof.NewJudge(p.graded(t), func(int) bool { return false })
		for _, post := range t.Posts {
			if failure := t.prove(judge, post, settings); failure != nil {
				return failure
			}
		}
	}
	return nil
}

func (t *Topology) prove(judge *proof.Judge, relay *bounds.Post, settings []protection.Settings) (failure *proof.Failure) {
	of := func(post *bounds.Post) *protection.Settings { return &settings[t.unit(post).Relay()] }
	rests := func(post *bounds.Post) bool { return !trips(post.Unit, of(post)) }
	secure := func(u study.Unit, duty *study.Duty) {
		if failure == nil {
			failure = judge.Duty(u, &study.Duty{Transfer: duty.Transfer, Standing: duty.Standing, Rides: duty.Rides}, of(relay))
		}
	}
	if relay.Behind != nil {
		secure(relay.Unit^1, relay.Behind)
	}
	if rests(relay) {
		return failure
	}
	secure(relay.Unit, relay.Own)
	eachSpan(relay, relay, rests, func(post *bounds.Post, span *bounds.Span, covered bool) {
		if covered {
			secure(relay.Unit, span.Cover)
			return
		}
		broken := slices.IndexFunc(span.Links, func(l study.Link) bool { return !judge.Trails(relay.Unit, &l, of(relay), of(post)) })
		if failure == nil && broken >= 0 {
			failure = judge.Undercut(relay.Unit, &span.Links[broken], of(relay), of(post), 0)
		}
	})
	return failure
}
