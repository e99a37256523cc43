package modes

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// designer chooses groups for one change. It proves nothing.
type designer struct {
	*part
	fitter    optimiser.Fitter
	headroom  study.Headroom
	deadlines []deadlines
	// stepped puts the trunk's pickups as high as its deadlines allow. That gives up sensitivity
	// beyond the stated resistances, for shorter times.
	stepped bool
	// backs are faults that their backups are to see too, as far as the needs allow.
	backs []lapse
}

// fuseS is how fast a fuse is to be where its backup picks up, if reach allows.
const fuseS = 0.25

// fate is what a mode does with a relay.
type fate int

const (
	// adapts only if its normal default will not do.
	adapts fate = iota
	refits
	rests
)

// fateOf is what some paths do with a relay.
func (p paths) fateOf(relay int) fate {
	switch path := p[relay]; {
	case !path[len(path)-1].Trips():
		return rests
	case len(path) > 1:
		return refits
	}
	return adapts
}

// still returns paths on which no relay moves.
func (p *part) still() paths {
	still := make(paths, len(p.normal))
	for r, group := range p.normal {
		still[r] = []*Group{group}
	}
	return still
}

// target designs a mode's defaults from the leaves up, to suit each world. The first has every relay that can move.
func (d *designer) target(fateOf func(*bounds.Post) fate, worlds ...*world) (paths, *proof.Failure) {
	p, ends := d.still(), d.still()
	d.setDeadlines(fateOf, worlds)
	for _, post := range slices.Backward(worlds[0].Posts) {
		r, fate := worlds[0].place(post), fateOf(post)
		switch {
		case !d.movable(r) || fate == adapts && d.mayStay(r, ends, worlds):
			continue
		case fate == rests:
			ends[r] = []*Group{resting}
		default:
			ends[r] = []*Group{d.fit(r, ends, worlds, final)}
		}
		p[r] = append(p[r], ends[r]...)
	}
	for _, w := range worlds {
		if failure := w.proveEnd(p); failure != nil {
			return nil, failure
		}
	}
	return p, nil
}

func (w *world) postOf(relay int) *bounds.Post {
	if i := slices.IndexFunc(w.Posts, func(post *bounds.Post) bool { return w.place(post) == relay }); i >= 0 {
		return w.Posts[i]
	}
	return nil
}

// suits says whether a relay's group on some paths is safe against all beyond it.
func suits(relay int, p paths, worlds []*world) bool {
	for _, w := range worlds {
		if post, group, f := w.postOf(relay), p[relay][0], (&finder{world: w, paths: p}); post != nil {
			f.outlasts(post, group, nil)
			if f.beyond(post, group, post, nil); len(f.found) > 0 || w.secure(post, group) != nil || w.covers(post, post, group) != nil {
				return false
			}
		}
	}
	return true
}

// mayStay says whether a relay's normal default will do against some groups beyond it, with headroom in the mode's own world.
func (d *designer) mayStay(relay int, ends paths, worlds []*world) bool {
	w, normal := worlds[0], d.normal[relay]
	if !d.meets(relay, normal, w) || !suits(relay, ends, worlds) {
		return false
	}
	if d.headroom == study.None || w.Transfer == study.Normal && w.battery == nil {
		return true
	}
	return d.hasRoom(relay, normal, ends, worlds[:1])
}

// hasRoom says whether a relay's group rides through and trails what it must, with the designer's headroom.
func (d *designer) hasRoom(relay int, group *Group, ends paths, worlds []*world) bool {
	brief := d.brief(relay, ends, worlds, final)
	for kind, needs := range brief.Needs {
		e := worlds[0].postOf(relay).Unit.Element(&group.Settings, study.Kind(kind))
		tooKeen := e.PickupA > 0 && e.PickupA < study.Security*brief.StandingA[kind]
		if tooKeen || slices.ContainsFunc(needs, func(n grading.Need) bool { return !n.Holds(e) }) {
			return false
		}
	}
	return true
}

// brief is what a relay must do to suit every group on the paths of the relays beyond.
func (d *designer) brief(relay int, p paths, worlds []*world, as crossing) optimiser.Brief {
	brief := optimiser.Brief{UnseenS: d.Part.Grid.Limits.BackupS, FuseS: fuseS, Deadlines: d.deadlines[relay], Stepped: d.stepped && as == final, Brisk: worlds[0].haste != careful}
	for _, w := range worlds {
		if post := w.postOf(relay); post != nil {
			for kind, bound := range post.Own.Standing {
				brief.StandingA[kind] = max(brief.StandingA[kind], d.headroom.Load(bound.At[w.Top()]))
			}
			d.addRides(w, &brief, post, post.Own)
			d.addReach(w, &brief, post, post, p)
			for _, recloser := range w.farReclosers(post) {
				for _, group := range p[w.place(recloser)] {
					if group.Shots() > 1 {
						d.addTrailing(w, &brief, post, recloser, group)
					}
				}
			}
		}
	}
	return brief
}

// fit designs a group for such a brief.
func (d *designer) fit(relay int, p paths, worlds []*world, as crossing) *Group {
	brief := d.brief(relay, p, worlds, as)
	for _, kind := range study.Kinds() {
		normal, first := worlds[0].postOf(relay).Unit.Element(&d.normal[relay].Settings, kind), brief.Deadlines[kind]
		if as == under {
			brief.Upper[kind] = normal
		}
		// A mode for fire waits for a slow device on its curve, and never by seeing less than normal does.
		if brief.Brisk && normal.PickupA > 0 && (len(first) == 0 || normal.PickupA < first[0].Amps) {
			brief.Deadlines[kind] = append([]optimiser.Deadline{{Amps: normal.PickupA, Seconds: math.Inf(1)}}, first...)
		}
	}
	var s protection.Settings
	for kind, e := range d.fitter.Fit(d.relay(relay), &brief) {
		*worlds[0].postOf(relay).Unit.Element(&s, study.Kind(kind)) = e
	}
	return &Group{Number: len(d.ladders[relay]) + 1, Settings: complete(d.relay(relay), s, brief.Brisk)}
}

func (d *designer) addRides(w *world, brief *optimiser.Brief, post *bounds.Post, duty *study.Duty) {
	for _, ride := range w.kept(duty).Rides {
		if ride.Sympathetic {
			ride.Seconds = math.Inf(1) // it is better not to pick up at all
		}
		brief.Needs[ride.Kind] = append(brief.Needs[ride.Kind], w.RideNeed(post.Unit, new(d.headroom.Ride(ride))))
	}
}

// addReach adds what a relay owes to a post that it covers, and to those beyond.
func (d *designer) addReach(w *world, brief *optimiser.Brief, relay, covered *bounds.Post, p paths) {
	brief.Samples = append(brief.Samples, covered.Samples...)
	d.addRides(w, brief, relay, relay.Spans[covered].Cover)
	for _, post := range covered.Children {
		span := relay.Spans[post]
		for _, group := range p[w.place(post)] {
			if (!group.Trips() || w.givesWay(post, relay)) && span.Cover != nil {
				d.addReach(w, brief, relay, post, p)
			} else {
				d.addTrailing(w, brief, relay, post, group)
				if w.overtaken(post, relay) {
					d.addReach(w, brief, relay, post, p)
				}
			}
		}
	}
}

// addTrailing adds what a relay owes to a post on a group.
func (d *designer) addTrailing(w *world, brief *optimiser.Brief, relay, post *bounds.Post, group *Group) {
	links, blindS := relay.Spans[post].Links, 0.0
	if w.changes(post.Unit.Relay()) {
		blindS = w.relay(post).SwitchTime.Seconds()
	}
	for i := 0; i < len(links) && group.Trips(); i++ {
		needs := w.Needs(relay.Unit, new(d.headroom.Link(links[i])), post.Unit.Shots(&group.Settings, links[i].Against), w.Top(), blindS)
		brief.Needs[links[i].Kind] = append(brief.Needs[links[i].Kind], needs...)
	}
}
