package fixed

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// choice is what the search decides for one direction of a relay. Its setting follows from that, and from its primaries'.
type choice struct {
	rests bool
	// keeps takes the plan's default, if that is safe.
	keeps bool
	// outwaits lets it pick up on a neighbour's fault.
	outwaits bool
	// longest indexes longestS for each kind of element, and lean indexes leans.
	longest [2]uint8
	lean    uint8
}

var (
	// longestS are times that an element may take at its pickup. A shorter one raises the pickup, as far as its weakest fault allows.
	longestS = [...]float64{100, 1.3, 1, 0.75, 0.55, 0.45, 0.35, 0.25, 0.15, 0}
	// leans weigh the faults of a unit's backups beside its own, since what it leaves slow they must leave slower.
	leans = [...]float64{0.15, 0, 1, 5}
)

// unit is one direction of a relay, in every topology.
type unit struct {
	study.Unit
	relay *grid.Relay
	// places are where it looks away from the source.
	places []place
	// standingA and rides are what it must not trip on, however far it reaches.
	standingA [2]float64
	rides     needs
	// above are its backups' faults in normal running, as it would see them.
	above []study.Sample
	// normal is its post in normal running, or nil.
	normal *bounds.Post
	// tasks are known by the ids of its primaries' designs.
	tasks map[string]*task
	// settings are those of its designs so far, by their outlines.
	settings map[[2]outline][]*setting
}

type place struct {
	*Topology
	study *study.Study
	post  *bounds.Post
}

// design is a unit's setting, and what that does for the lines that it covers.
type design struct {
	*setting
	tally
	unsafe bool
}

// setting is shared by all of a unit's designs that have it, since they ask the same of its backups.
type setting struct {
	protection.Settings
	id uint32
}

// designer turns choices into settings. A move of the search changes few of them, so it remembers each.
type designer struct {
	*Problem
	catalogue
	// units follows study.Unit, and has nil for those that nothing is asked of.
	units  []*unit
	fitter optimiser.Fitter
	// samples, needs and listed are room for one brief's.
	samples []study.Sample
	needs   needs
	listed  [2][]grading.Need
	// made counts the settings.
	made uint32
}

func newDesigner(p *Problem) *designer {
	d := &designer{Problem: p, catalogue: newCatalogue(), units: make([]*unit, 2*len(p.Part.Relays))}
	for _, t := range p.Topologies {
		s := p.graded(t)
		for _, post := range t.Posts {
			u := d.unitWith(t.unit(post), s, post.Unit, post.Own)
			if u.places = append(u.places, place{t, s, post}); t.Normal {
				u.normal = post
			}
			if post.Behind != nil {
				d.unitWith(t.unit(post)^1, s, post.Unit^1, post.Behind)
			}
		}
	}
	for _, u := range d.units {
		if u != nil {
			d.lookUp(u)
		}
	}
	return d
}

// unitWith adds to a unit what it must not trip on in one topology, where it is known as local.
func (d *designer) unitWith(id study.Unit, s *study.Study, local study.Unit, duty *study.Duty) *unit {
	if d.units[id] == nil {
		d.units[id] = &unit{Unit: id, relay: s.Relay(local), tasks: map[string]*task{}, settings: map[[2]outline][]*setting{}}
	}
	u := d.units[id]
	for kind, bound := range duty.Standing {
		u.standingA[kind] = max(u.standingA[kind], bound.At[s.Top()])
	}
	u.rides.add(d.ridesOf(s, local, duty)...)
	return u
}

// lookUp lists a unit's above. Every third fault stands for three.
func (d *designer) lookUp(u *unit) {
	const thinning = 3
	seen := map[study.Unit]bool{}
	for _, at := range u.places {
		for by := at.post.Parent; by != nil && by.Spans[at.post] != nil; by = by.Parent {
			backup := d.units[at.unit(by)]
			if backup.normal == nil || seen[backup.Unit] {
				continue
			}
			seen[backup.Unit] = true
			for i := 0; i < len(backup.normal.Samples); i += thinning {
				fault := backup.normal.Samples[i]
				shifted := study.Sample{Weight: thinning * fault.Weight}
				for _, link := range by.Spans[at.post].Links {
					if top := at.Top(); link.Kind == link.Against && !link.Turned && fault.Amps[link.Kind] <= study.Security*link.Through.At[top] {
						shifted.Amps[link.Kind] = max(0, fault.Amps[link.Kind]-link.Excess.At[top]) / link.Ratio
					}
				}
				u.above = append(u.above, shifted)
			}
		}
	}
}

// outcome is the settings that some choices lead to.
type outcome struct {
	choices []choice
	// designs follows the units, and has nil for those that rest.
	designs []*design
	Score
	unsafe int
}

// looping stands for a unit while its primaries are designed. One that meets it would have to trail itself.
var looping = &design{setting: &setting{}, unsafe: true}

func (d *designer) follow(choices []choice) *outcome {
	o := &outcome{choices: choices, designs: make([]*design, len(d.units))}
	var sum tally
	for _, u := range d.units {
		if u == nil || len(u.places) == 0 || choices[u.Unit].rests {
			continue
		}
		made := d.designOf(u, o)
		if sum.add(made.tally); made.unsafe {
			o.unsafe++
		}
	}
	for _, t := range d.Topologies {
		for _, post := range t.Posts {
			if post.Parent == nil {
				sum.add(t.unguarded(post, o.restsIn(t)))
			}
		}
	}
	o.Score = sum.score()
	return o
}

func (o *outcome) restsIn(t *Topology) func(*bounds.Post) bool {
	return func(post *bounds.Post) bool { return o.choices[t.unit(post)].rests }
}

// eachSpan visits a unit's spans in every topology, with the design of each primary. That is nil for a post that it covers.
func (d *designer) eachSpan(u *unit, o *outcome, visit func(at *place, post *bounds.Post, span *bounds.Span, primary *design)) {
	for i := range u.places {
		at := &u.places[i]
		eachSpan(at.post, at.post, o.restsIn(at.Topology), func(post *bounds.Post, span *bounds.Span, covered bool) {
			if covered {
				visit(at, post, span, nil)
			} else {
				visit(at, post, span, d.designOf(d.units[at.unit(post)], o))
			}
		})
	}
}

func (d *designer) designOf(u *unit, o *outcome) *design {
	if known := o.designs[u.Unit]; known != nil {
		return known
	}
	o.designs[u.Unit] = looping
	key, loops := make([]byte, 0, 256), false
	d.eachSpan(u, o, func(_ *place, _ *bounds.Post, _ *bounds.Span, primary *design) {
		if loops = loops || primary == looping; primary == nil {
			key = append(key, 0)
		} else {
			key = binary.AppendUvarint(key, uint64(primary.id))
		}
	})
	if loops {
		return looping
	}
	t, c := u.tasks[string(key)], o.choices[u.Unit]
	if t == nil {
		t = d.newTask(u, o)
		u.tasks[string(key)] = t
	}
	if t.chosen[c] == nil {
		t.chosen[c] = d.design(t, c)
	}
	o.designs[u.Unit] = t.chosen[c]
	return o.designs[u.Unit]
}

// settings puts each relay's two directions together.
func (d *designer) settings(o *outcome) []protection.Settings {
	all := slices.Clone(d.Defaults)
	for r := range all {
		forward, reverse := study.UnitOf(r, false), study.UnitOf(r, true)
		u := cmp.Or(d.units[forward], d.units[reverse])
		if u == nil || u.relay.Fixed != nil {
			continue
		}
		var s protection.Settings
		if made := o.designs[forward]; made != nil {
			s.Phase, s.Ground, s.Reclosing = made.Phase, made.Ground, made.Reclosing
		}
		if made := o.designs[reverse]; made != nil {
			s.ReversePhase, s.ReverseGround = made.ReversePhase, made.ReverseGround
		}
		all[r] = study.Complete(u.relay, s)
	}
	return all
}
