package modes

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Group is one of a relay's defaults, as it behaves on the relay. Groups are told apart by their address.
type Group struct {
	protection.Settings
	// Number names it in failures. The planner's own take the first after the ladder, until they have their places.
	Number int
}

// resting is the group that the planner gives a relay that is not to trip.
var resting = &Group{}

// haste is what a mode gives up for speed. Each gives up all that the one before it does.
type haste int

const (
	careful haste = iota
	// brisk gives up transformer fuses and inrush.
	brisk
	// headlong gives up line fuses too. Only a fast trip may.
	headlong
)

// world is one topology, and what a mode must ride through in it. It remembers its verdicts.
type world struct {
	*bounds.Chain
	// state names it in failures.
	state string
	// places gives each of the chain's relays its place in the part that is being planned.
	places []int
	haste  haste
	// givesUp names what else a mode in it does not ride through.
	givesUp []string
	// battery is set in an island, where its own trips clear the lines that no relay does.
	battery *battery

	judge   *proof.Judge
	changes func(relay int) bool
	// normal has the normal defaults of the part's relays.
	normal   []*Group
	verdicts map[question]*proof.Failure
}

// question is about a post on a group: alone, covering another, or trailing another on its group.
type question struct {
	post, other      *bounds.Post
	group, otherwise *Group
}

func (p *part) newWorld(chain *bounds.Chain, state string, places []int, kind plan.Kind, haste haste) *world {
	// Five relays in series, or a source little above its load, leave no room between delayed stages.
	own := *chain
	own.Study = new(*chain.Study)
	own.Tight = kind != plan.Ordered
	w := &world{Chain: &own, state: state, places: places, haste: haste, normal: p.normal, verdicts: map[question]*proof.Failure{}}
	w.changes = func(relay int) bool { return p.changes(w.placeOf(relay)) }
	w.judge = proof.NewJudge(own.Study, w.changes)
	return w
}

func (w *world) placeOf(relay int) int {
	if w.places == nil {
		return relay
	}
	return w.places[relay]
}

// place is that of a post's relay in the part that is being planned.
func (w *world) place(post *bounds.Post) int { return w.placeOf(post.Unit.Relay()) }

func (w *world) relay(post *bounds.Post) *grid.Relay { return w.Relay(post.Unit) }

func (w *world) melts(post *bounds.Post) bool { return study.Melts(w.relay(post)) }

// givesWay says whether a post is a line fuse that a relay's groups for the mode need not wait for.
func (w *world) givesWay(post, relay *bounds.Post) bool {
	return w.haste == headlong && w.melts(post) && !w.melts(relay)
}

// kept returns a duty without the rides that the world gives up.
func (w *world) kept(duty *study.Duty) *study.Duty {
	if w.haste == careful {
		return duty
	}
	less := *duty
	less.Rides = slices.DeleteFunc(slices.Clone(duty.Rides), func(ride study.Ride) bool { return ride.Fuse != nil || ride.Cause == "inrush" })
	return &less
}

func (w *world) remember(q question, find func() *proof.Failure) *proof.Failure {
	failure, known := w.verdicts[q]
	if !known {
		if failure = find(); failure != nil {
			failure.State, failure.Group = w.state, q.group.Number
		}
		w.verdicts[q] = failure
	}
	return failure
}

// secure checks that a group trips on no load, and on no fault behind it.
//
// No relay trips on load, cold load or a neighbour's fault. Nor does it trip on inrush or a fault behind a service transformer,
// unless the mode gives those up.
//
//reference:modes What is proven
func (w *world) secure(post *bounds.Post, group *Group) *proof.Failure {
	return w.remember(question{post: post, group: group}, func() *proof.Failure {
		failure := w.judge.Duty(post.Unit, w.kept(post.Own), &group.Settings)
		back := post.Unit ^ 1
		switch on := back.Element(&group.Settings, study.Phase).PickupA+back.Element(&group.Settings, study.Ground).PickupA > 0; {
		case failure != nil || !on:
			return failure
		case post.Behind == nil:
			return &proof.Failure{Relay: w.relay(post).Name, Problem: "has an element that looks towards the source", Advice: "turn the element off"}
		}
		return w.judge.Duty(back, post.Behind, &group.Settings)
	})
}

// covers checks that a group clears another post's lines in time, and leaves its service transformers to their links.
func (w *world) covers(post, other *bounds.Post, group *Group) *proof.Failure {
	return w.remember(question{post: post, other: other, group: group}, func() *proof.Failure {
		if span := post.Spans[other]; span != nil && span.Cover != nil {
			return w.judge.Duty(post.Unit, w.kept(span.Cover), &group.Settings)
		}
		return w.uncovered(other)
	})
}

// sparesWires checks that a group which beats a fuse, and then recloses, does not damage the wires beyond it over its shots.
// A single shot heats them less than the fuse would have.
func (w *world) sparesWires(relay, post *bounds.Post, group *Group) *proof.Failure {
	span := relay.Spans[post]
	if !group.Recloses() || span == nil || span.Cover == nil {
		return nil
	}
	damage := slices.DeleteFunc(slices.Clone(span.Cover.Weakest), func(weak study.Weak) bool { return !weak.Damage })
	failure := w.judge.Duty(relay.Unit, &study.Duty{Transfer: span.Cover.Transfer, Weakest: damage}, &group.Settings)
	if failure != nil {
		failure.State, failure.Group = w.state, group.Number
	}
	return failure
}

func (w *world) uncovered(post *bounds.Post) *proof.Failure {
	return &proof.Failure{State: w.state, Problem: w.relay(post).Name + " does not trip, and nothing else covers its lines", Advice: "let it trip"}
}

// unguarded checks a post that rests with no tripping relay before it.
func (w *world) unguarded(post *bounds.Post) *proof.Failure {
	if w.battery == nil {
		return w.uncovered(post)
	}
	return w.remember(question{other: post, group: resting}, func() *proof.Failure { return w.battery.clears(post.Lines) })
}

// undercut stands for a broken margin until someone asks for its description, which is costly.
var undercut = &proof.Failure{}

// trails says whether a group keeps the margin behind another post's.
func (w *world) trails(post, other *bounds.Post, group, primary *Group) bool {
	q := question{post, other, group, primary}
	if _, known := w.verdicts[q]; !known {
		if w.verdicts[q] = nil; post.Spans[other] == nil || w.brokenLink(q) != nil {
			w.verdicts[q] = undercut
		}
	}
	return w.verdicts[q] == nil
}

func (w *world) brokenLink(q question) *study.Link {
	links := q.post.Spans[q.other].Links
	for i := range links {
		if !w.judge.Trails(q.post.Unit, &links[i], &q.group.Settings, &q.otherwise.Settings) {
			return &links[i]
		}
	}
	return nil
}

// describe says how a group fails to trail another.
func (w *world) describe(q question) *proof.Failure {
	if q.post.Spans[q.other] == nil {
		return w.uncovered(q.other.Parent)
	}
	failure := w.judge.Undercut(q.post.Unit, w.brokenLink(q), &q.group.Settings, &q.otherwise.Settings, q.otherwise.Number)
	failure.State, failure.Group = cmp.Or(w.state, failure.State), q.group.Number
	return failure
}
