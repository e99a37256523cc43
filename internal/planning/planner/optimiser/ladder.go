package optimiser

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// ladder is a forward unit's groups for the normal topology.
type ladder struct {
	// rungs[a] is the group for anchor a. Anchors may share one, or have the default.
	rungs []*group
	// ordered are the primaries that it relies on being off their defaults.
	ordered []study.Unit
	lease   grading.Lease
}

// attempt is one way of building a feeder's ladders.
type attempt struct {
	style style
	// Pairs whose backup has at most cutUpTo relays below it are cut from the start, which
	// saves the time that a lease has for pairs nearer the source.
	cutUpTo int
	// only, if not negative, is the single anchor to design for, to compare attempts cheaply.
	only int
}

// chooseLadders tries each style on the anchor that lasts longest, and then each place to cut
// on whole ladders: a rung that is seldom used can still use up a lease.
func (o *optimiser) chooseLadders(tree []study.Unit, ladders []ladder) {
	if !slices.ContainsFunc(tree, func(u study.Unit) bool { return o.groups[u.Relay()] > 1 }) {
		return
	}
	var best attempt
	var kept []ladder
	bestCost := math.Inf(1)
	try := func(a attempt) (cuts int) {
		cost, cuts := o.build(tree, ladders, a)
		if cost < bestCost {
			best, bestCost, kept = a, cost, kept[:0]
			for _, u := range tree {
				kept = append(kept, ladders[u])
			}
		}
		return cuts
	}
	for _, upstream := range upstreamWeights() {
		try(attempt{style: style{upstream: upstream}, only: o.byShare()[0]})
	}
	bestCost = math.Inf(1)
	for a := (attempt{style: best.style, only: -1}); try(a) > 0; a.cutUpTo++ {
	}
	for i, u := range tree {
		ladders[u] = kept[i]
	}
}

// byShare lists the anchors, the longest-lasting first.
func (o *optimiser) byShare() []int {
	anchors := make([]int, len(o.Anchors))
	for a := range anchors {
		anchors[a] = a
	}
	slices.SortStableFunc(anchors, func(a, b int) int { return cmp.Compare(o.Anchors[b].Share, o.Anchors[a].Share) })
	return anchors
}

// build makes every ladder of a tree. It returns the mean cost, and how many pairs it had to
// cut because a chain of staggers did not fit in a lease.
func (o *optimiser) build(tree []study.Unit, ladders []ladder, a attempt) (cost float64, cuts int) {
	for _, u := range tree {
		l := ladder{}
		if !o.Independent && o.height[u] > a.cutUpTo {
			l.ordered = slices.DeleteFunc(o.Primaries(u), func(p study.Unit) bool { return o.Relay(p).Feeder != o.Relay(u).Feeder })
		}
		groups := o.groups[u.Relay()]
		for {
			o.climb(u, &l, ladders, a, groups)
			if l.lease.Fits() || groups == 1 || o.Uncut {
				break
			}
			if len(l.ordered) == 0 {
				groups = 1 // its own pickup outlasts any lease
				continue
			}
			shortest := slices.MinFunc(l.ordered, func(p, q study.Unit) int {
				own := grading.NewLease(new(o.Relay(u).Spec()), 0)
				return cmp.Compare(own.Before(ladders[p].lease).Duration, own.Before(ladders[q].lease).Duration)
			})
			l.ordered = slices.DeleteFunc(l.ordered, func(p study.Unit) bool { return p == shortest })
			cuts++
		}
		ladders[u] = l
		for anchor, rung := range l.rungs {
			if a.only < 0 || anchor == a.only {
				cost += o.Anchors[anchor].Share * o.costOf(u, rung)
			}
		}
	}
	return cost, cuts
}

// wanted lists the anchors that get a rung, given the relay's number of groups.
func (o *optimiser) wanted(u study.Unit, a attempt, groups int) []int {
	if a.only >= 0 {
		return []int{a.only}[:min(1, groups-1)]
	}
	anchors := slices.DeleteFunc(o.byShare(), func(anchor int) bool { return anchor == o.Top() })
	if len(o.Duties[u]) > 1 {
		// A group that need not cover the transfers serves all day, and gains the most.
		anchors = slices.Insert(anchors, 0, o.Top())
	} else {
		anchors = append(anchors, o.Top())
	}
	return anchors[:min(len(anchors), groups-1)]
}

// climb designs a unit's rungs from the top down, each under the one above, and times its lease.
func (o *optimiser) climb(u study.Unit, l *ladder, ladders []ladder, a attempt, groups int) {
	l.rungs = make([]*group, len(o.Anchors))
	wanted := o.wanted(u, a, groups)
	t := task{unit: u, upper: &o.defaults[u], style: o.styles[u]}
	t.style.upstream = a.style.upstream
	t.primary = func(p study.Unit) *group {
		if slices.Contains(l.ordered, p) {
			return ladders[p].rungs[t.anchor]
		}
		return &o.defaults[p]
	}
	pickupS := 0.0
	for t.anchor = o.Top(); t.anchor >= 0; t.anchor-- {
		if slices.Contains(wanted, t.anchor) {
			if rung := o.design(&t); o.worthItsChanges(u, &rung, t.upper, t.anchor) {
				t.upper = &rung
				pickupS = max(pickupS, grading.LongestPickupS(new(o.settings(u, &rung))))
			}
		}
		l.rungs[t.anchor] = t.upper
	}
	l.ordered = slices.DeleteFunc(l.ordered, func(p study.Unit) bool { return !o.relies(u, l, p) })
	l.lease = grading.NewLease(new(o.Relay(u).Spec()), pickupS)
	for _, p := range l.ordered {
		l.lease = l.lease.Before(ladders[p].lease)
	}
}

// A relay is rated for about ten changes of group a day, so each of them must buy worthAChange,
// and no group less than worthAGroup.
const worthAGroup, worthAChange = 0.05, 0.025

// worthItsChanges weighs what a rung buys over the one above it against the changes that it adds.
// It may buy a share of the mean time, of a pickup, of the longest time, or of a stage's reach.
func (o *optimiser) worthItsChanges(u study.Unit, rung, upper *group, anchor int) bool {
	var bought float64
	saves := func(less, more float64) {
		if more > 0 {
			bought = max(bought, 1-less/more)
		}
	}
	saves(o.costOf(u, rung), o.costOf(u, upper))
	for _, kind := range study.Kinds() {
		e, above := u.Element(rung, kind), u.Element(upper, kind)
		saves(e.PickupA, above.PickupA)
		saves(e.BackstopS, above.BackstopS)
		for _, stage := range above.Stages {
			saves(grading.Threshold(e, stage.DelayS, 1), grading.Threshold(above, stage.DelayS, 1))
		}
	}
	if o.EveryGroup {
		return bought > 0 || !slices.Equal(rung.Phase.Stages, upper.Phase.Stages) || !slices.Equal(rung.Ground.Stages, upper.Ground.Stages)
	}
	return bought >= max(worthAGroup, worthAChange*o.Anchors[anchor].Changes)
}

// relies says whether any rung would fail with a primary on its default.
func (o *optimiser) relies(u study.Unit, l *ladder, primary study.Unit) bool {
	for anchor, rung := range l.rungs {
		if rung == &o.defaults[u] || anchor < o.Top() && rung == l.rungs[anchor+1] {
			continue
		}
		for i := range o.Duties[u][0].Links {
			if link := &o.Duties[u][0].Links[i]; link.Primary == primary && !o.holds(u, link, &o.defaults[primary], rung, anchor) {
				return true
			}
		}
	}
	return false
}
