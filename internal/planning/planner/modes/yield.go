package modes

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A fuse that yields shares its lines with the first relay before it that trips, in every mode.

func (w *world) yields(post *bounds.Post) bool { return study.Yields(w.relay(post)) }

// sharing marks the questions about a share.
var sharing = &Group{}

// takesShare checks that a group does its part on the lines of a fuse that yields.
func (w *world) takesShare(post, fuse *bounds.Post, group *Group) *proof.Failure {
	return w.remember(question{post, fuse, group, sharing}, func() *proof.Failure {
		if span := post.Spans[fuse]; span != nil && span.Share != nil {
			return w.judge.Duty(post.Unit, w.kept(span.Share), &group.Settings)
		}
		return w.uncovered(fuse)
	})
}

// shares checks each relay, from one towards the source, that can be left with a fuse's weak faults. If there can be none, the fuse must do it all.
func (f *finder) shares(fuse, by *bounds.Post, beyond []stance) {
	if by == nil || f.melts(by) && !f.yields(by) {
		f.note(beyond, f.covers(fuse, fuse, f.paths[f.place(fuse)][0]))
		return
	}
	for step, group := range f.paths[f.place(by)] {
		stances := append([]stance{{f.place(by), step}}, beyond...)
		if group.Trips() && !f.melts(by) {
			f.note(stances, f.takesShare(by, fuse, group))
		} else {
			f.shares(fuse, by.Parent, stances)
		}
	}
}

// sharedS bounds the clearing time on the lines of a fuse that yields, with each relay on one group. It is +Inf for any other post.
func (w *world) sharedS(fuse *bounds.Post, on func(relay int) *Group) float64 {
	by := fuse
	for by != nil && (w.yields(by) || !on(w.place(by)).Trips()) {
		by = by.Parent
	}
	if !w.yields(fuse) || by == nil || by.Spans[fuse] == nil {
		return math.Inf(1)
	}
	var most float64
	for _, post := range [...]*bounds.Post{fuse, by} {
		seconds := slowest(post.Unit, on(w.place(post)), post.Spans[fuse].Share.Weakest)
		most = max(most, seconds[study.Phase], seconds[study.Ground])
	}
	return most
}

// standsIn says whether a backup is itself the primary of some of the faults that it is relied on for.
func (r *reliance) standsIn() bool {
	span := r.By.Spans[r.Of]
	return span != nil && span.Share != nil && slices.ContainsFunc(span.Share.Weakest, func(weak study.Weak) bool { return !weak.Damage })
}

// trailed lists the posts that a relay must trail by itself while all of them trip: those beyond one that it reaches.
func (w *world) trailed(relay, reached *bounds.Post) []*bounds.Post {
	posts := slices.Clone(reached.Children)
	for _, post := range reached.Children {
		if w.overtaken(post, relay) {
			posts = append(posts, w.trailed(relay, post)...)
		}
	}
	return posts
}

// overtaken says whether a post is a fuse that a relay waits for only so long.
func (w *world) overtaken(post, relay *bounds.Post) bool { return w.yields(post) && !w.melts(relay) }
