package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
)

// mostWaves is how many waves fit in the half second that a change is promised, at the usual write bound.
const mostWaves = 6

// prompt says whether the change has an order that is short enough to look no further.
func (c *change) prompt() bool { return c.order != nil && c.order.depth() <= mostWaves }

// consider gives a change some paths, if they have an order with fewer waves than it has.
func (d *designer) consider(c *change, p paths) *proof.Failure {
	p, o, failure := d.arrange(c.ordered, p)
	if failure == nil && (c.order == nil || o.depth() < c.order.depth()) {
		c.paths, c.order = p, o
	}
	return failure
}

// arrange finds a safe order for some paths. If there is none without bridges, it tries each kind until an order is short enough.
func (d *designer) arrange(w *world, p paths) (paths, order, *proof.Failure) {
	best, stuck := findOrder(p, w.hazards(p), d.trunk)
	if stuck == nil {
		return p, best, nil
	}
	var bestPaths paths
	for _, kinds := range [...]bridges{{late, false}, {under, false}, {early, false}, {early, true}, {late, true}} {
		bridged := d.bridged(w, p, kinds)
		o, also := findOrder(bridged, w.hazards(bridged), d.trunk)
		if also != nil {
			continue
		}
		if bridged, o = d.pruned(w, bridged, o); o.depth() <= mostWaves {
			return bridged, o, nil
		}
		if best == nil || o.depth() < best.depth() {
			bestPaths, best = bridged, o
		}
	}
	if best == nil {
		return nil, nil, stuck.explain()
	}
	return bestPaths, best, nil
}

// crossing is how a group stands to the others of a change.
type crossing int

const (
	// final is the mode's own.
	final crossing = iota
	// A late bridge is taken once the relays beyond have left normal, and is sensitive enough for its backup to become so.
	late
	// One that is under normal's is that too, and nowhere slower, so any backup's normal default trails it.
	under
	// An early one trails the relays beyond on any group, and is taken from the head down.
	early
)

// bridges is one choice of them. Each trunk relay that moves gets one of the kind, and early ones go on laterals with spurs too.
type bridges struct {
	kind crossing
	// twice gives a head an early one and then a late one instead, and the laterals none.
	twice bool
}

func (d *designer) bridged(w *world, p paths, choice bridges) paths {
	// left has the same paths without normal's defaults.
	bridged, left := slices.Clone(p), slices.Clone(p)
	for _, post := range slices.Backward(w.Posts) {
		r, kinds := w.place(post), []crossing{choice.kind}
		switch {
		case len(p[r]) == 1 || !d.trunk[r] && (choice.kind != early || len(post.Children) == 0 || choice.twice):
			kinds = nil
		case choice.twice && post.Parent == nil:
			kinds = []crossing{early, late}
		}
		for i, kind := range kinds {
			trailed := left
			if kind == early {
				trailed = bridged
			}
			bridged[r] = slices.Insert(slices.Clone(bridged[r]), i+1, d.fit(r, trailed, []*world{w}, kind))
		}
		if len(p[r]) > 1 {
			left[r] = bridged[r][1:]
		}
	}
	return bridged
}

// pruned drops each bridge that the order can do without.
func (d *designer) pruned(w *world, p paths, o order) (paths, order) {
	for _, post := range slices.Backward(w.Posts) {
		r := w.place(post)
		for step := len(p[r]) - 2; step > 0; step-- {
			less := slices.Clone(p)
			less[r] = slices.Delete(slices.Clone(p[r]), step, step+1)
			if shorter, stuck := findOrder(less, w.hazards(less), d.trunk); stuck == nil && shorter.depth() <= max(mostWaves, o.depth()) {
				p, o = less, shorter
			}
		}
	}
	return p, o
}
