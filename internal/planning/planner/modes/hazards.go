package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// paths gives each of the part's relays its defaults in a change, from normal's to the mode's.
type paths [][]*Group

// last returns the paths' ends, as paths that go nowhere.
func (p paths) last() paths {
	ends := make(paths, len(p))
	for r, path := range p {
		ends[r] = path[len(path)-1:]
	}
	return ends
}

// stance is a relay at a step of its path.
type stance struct{ relay, step int }

// hazard is a mixture that must never arise. It takes only relays on one way out from the source,
// so a feeder has few, however many states a change has.
type hazard struct {
	stances []stance
	// margin is set if it breaks a margin, and not coverage or security.
	margin  bool
	explain func() *proof.Failure
	// instead, if set, is what its relays meet if they move the other way round.
	instead *hazard
}

func (h *hazard) hasRelaysOf(other *hazard) bool {
	return slices.EqualFunc(h.stances, other.stances, func(a, b stance) bool { return a.relay == b.relay })
}

// hazards lists every unsafe mixture of the paths' groups.
func (w *world) hazards(p paths) []hazard {
	f := &finder{world: w, paths: p}
	for _, post := range w.Posts {
		if post.Parent == nil {
			f.fromSource(post, nil)
		}
		for step, group := range p[w.place(post)] {
			if here := []stance{{w.place(post), step}}; group.Trips() {
				f.note(here, w.secure(post, group))
				if w.yields(post) {
					f.note(here, w.takesShare(post, post, group))
					f.shares(post, post.Parent, here)
				} else {
					f.note(here, w.covers(post, post, group))
				}
				f.beyond(post, group, post, here)
				f.outlasts(post, group, here)
			}
		}
	}
	return f.found
}

type finder struct {
	*world
	paths paths
	found []hazard
}

func (f *finder) note(stances []stance, failure *proof.Failure) {
	if failure != nil {
		f.found = append(f.found, hazard{stances: stances, explain: func() *proof.Failure { return failure }})
	}
}

// beyond checks a relay against the children of a post that it reaches, on each of their groups.
func (f *finder) beyond(relay *bounds.Post, group *Group, reached *bounds.Post, before []stance) {
	for _, post := range reached.Children {
		for step, other := range f.paths[f.place(post)] {
			stances := append(slices.Clip(before), stance{f.place(post), step})
			switch {
			case !other.Trips():
				f.note(stances, f.covers(relay, post, group))
				f.beyond(relay, group, post, stances)
			case f.trails(relay, post, group, other):
				if f.overtaken(post, relay) {
					f.beyond(relay, group, post, stances)
				}
			case f.givesWay(post, relay) && group != f.normal[f.place(relay)]:
				f.overtakes(relay, group, post, stances)
			default:
				f.undercut(stances, question{relay, post, group, other})
			}
		}
	}
}

// overtakes checks a relay that may beat a fuse. The fuse no longer keeps it behind the relays further out, so it must
// trail those itself. It need not cover any of their lines, since the fuse still does.
func (f *finder) overtakes(relay *bounds.Post, group *Group, passed *bounds.Post, before []stance) {
	f.note(before, f.sparesWires(relay, passed, group))
	for _, post := range passed.Children {
		for step, other := range f.paths[f.place(post)] {
			stances := append(slices.Clip(before), stance{f.place(post), step})
			switch {
			case !other.Trips() || f.melts(post):
				f.overtakes(relay, group, post, stances)
			case !f.trails(relay, post, group, other):
				f.undercut(stances, question{relay, post, group, other})
			}
		}
	}
}

func (f *finder) undercut(stances []stance, q question) {
	f.found = append(f.found, hazard{stances: stances, margin: true, explain: func() *proof.Failure { return f.describe(q) }})
}

// outlasts checks a relay that is slow to reset against the reclosers beyond its children, whatever those between them do.
func (f *finder) outlasts(relay *bounds.Post, group *Group, before []stance) {
	for _, post := range f.farReclosers(relay) {
		for step, other := range f.paths[f.place(post)] {
			if other.Shots() > 1 && other.Trips() && !f.trails(relay, post, group, other) {
				f.undercut(append(slices.Clip(before), stance{f.place(post), step}), question{relay, post, group, other})
			}
		}
	}
}

// farReclosers lists the reclosers beyond a relay's children, if it is slow to reset.
func (w *world) farReclosers(relay *bounds.Post) []*bounds.Post {
	if !study.Remembers(w.relay(relay)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(w.Posts), func(post *bounds.Post) bool {
		return !isBeyond(post.Parent, relay) || study.Shots(w.relay(post)) == 1
	})
}

// fromSource checks the posts that can rest with no tripping relay before them.
func (f *finder) fromSource(post *bounds.Post, before []stance) {
	for step, group := range f.paths[f.place(post)] {
		if stances := append(slices.Clip(before), stance{f.place(post), step}); !group.Trips() {
			f.note(stances, f.unguarded(post))
			for _, child := range post.Children {
				f.fromSource(child, stances)
			}
		}
	}
}
