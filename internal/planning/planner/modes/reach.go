package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
)

// tripForReach gives a change a fast trip on the heads and on as few relays as see the faults that those cannot, if that betters what it has.
//
// If there is still none of two levels, only those relays trip whose faults no earlier one can see, wherever they are.
//
//reference:modes Fast trips
func (d *designer) tripForReach(c *change, heads []*bounds.Post) {
	tripping, tried := slices.Clone(heads), *c
	for failure := d.tripOnly(&tried, tripping); failure != nil; failure = d.tripOnly(&tried, tripping) {
		if failure.Late == nil {
			return
		}
		unseen := slices.IndexFunc(c.ordered.Posts, func(post *bounds.Post) bool { return slices.Contains(post.Lines, failure.Late.Fault.Line) })
		if unseen < 0 {
			return
		}
		post := c.ordered.Posts[unseen]
		for post != nil && !d.movable(c.ordered.place(post)) {
			post = post.Parent
		}
		if post == nil || slices.Contains(tripping, post) {
			return
		}
		tripping = append(tripping, post)
	}
	// A relay that came later may see the faults for which one beyond it was added.
	for _, post := range slices.Backward(c.ordered.Posts) {
		if !slices.Contains(tripping[len(heads):], post) {
			continue
		}
		fewer, without := slices.DeleteFunc(slices.Clone(tripping), func(other *bounds.Post) bool { return other == post }), tried
		if d.tripOnly(&without, fewer) == nil && !tried.betters(&without) {
			tripping, tried = fewer, without
		}
	}
	if tried.betters(c) {
		*c = tried
	}
}
