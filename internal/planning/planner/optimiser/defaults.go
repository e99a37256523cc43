package optimiser

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// components splits the units into sets that no link joins, each with its primaries first.
func (o *optimiser) components() (components [][]study.Unit) {
	leader := make([]study.Unit, len(o.Duties))
	for u := range leader {
		leader[u] = study.UnitOf(study.Unit(u).Relay(), false)
	}
	find := func(u study.Unit) study.Unit {
		for ; leader[u] != u; u = leader[u] {
			leader[u] = leader[leader[u]]
		}
		return u
	}
	for _, u := range o.order {
		for _, duty := range o.Duties[u] {
			for _, link := range duty.Links {
				leader[find(link.Primary)] = find(u)
			}
		}
	}
	places := map[study.Unit]int{}
	for _, u := range o.order {
		place, known := places[find(u)]
		if !known {
			place, places[find(u)], components = len(components), len(components), append(components, nil)
		}
		components[place] = append(components[place], u)
	}
	return components
}

// resort is how far a design may go when the usual fit fails. Each includes the one before.
type resort int

const (
	fittingOnly resort = iota
	// outwaiting lets elements pick up on their neighbours' faults.
	outwaiting
	// searching tries the slower search unless the options are hasty, and insisting even then.
	searching
	insisting
)

// chooseDefaults keeps the style with the fewest failures, and then the least mean time.
// If it has any failure, the slower search may be tried. It reports whether there is none.
//
// The default is the fastest single setting found for all states and transfers. Each element has the lowest pickup that leaves its
// room for growth, one of its type's curves, up to two stages and a backstop.
//
//reference:planning How groups are chosen
func (o *optimiser) chooseDefaults(units []study.Unit, upTo resort) bool {
	mayOutwait := upTo >= outwaiting && o.anyRide(units, sympathetic)
	defaults, bestFailures, bestCost := o.tried, math.MaxInt, 0.0
	var best style
	var last *style
	failed, costs := make([]int, len(units)), make([]float64, len(units))
	try := func(s style, found []group) {
		failures, cost, again := 0, 0.0, last != nil && *last == s && found == nil
		last = &s
		t := task{anchor: o.Top(), everywhere: true, style: s, primary: func(u study.Unit) *group { return &defaults[u] }}
		for i, u := range units {
			// In the same style, only a unit that has been pressed comes out differently, and those above it.
			t.unit = u
			o.pressed[u] = o.pressed[u] || !again || o.anyPrimaryPressed(u)
			kept := o.pressed[u] && o.keepDefault(u, defaults)
			if kept {
				failed[i], costs[i] = 0, 0 // the fewer that change, the better
			} else if o.pressed[u] {
				o.designDefault(t, defaults)
				if found != nil && !o.suits(u, units, defaults, found) {
					under := t
					under.upper = &found[u]
					defaults[u] = o.design(&under)
				}
				o.keepAnElement(u, defaults)
				failed[i], costs[i] = o.late(u, &defaults[u])+o.broken(u, defaults), o.costOf(u, &defaults[u])
			}
			failures, cost = failures+failed[i], cost+costs[i]
		}
		clear(o.pressed)
		if failures < bestFailures || failures == bestFailures && cost < bestCost {
			best, bestFailures, bestCost = s, failures, cost
			for _, u := range units {
				o.defaults[u], o.styles[u] = defaults[u], s
			}
		}
	}
	weights := upstreamWeights()
	for _, outwait := range [...]bool{false, true} {
		if outwait && (bestFailures == 0 || !mayOutwait) {
			break
		}
		for _, fuseS := range o.fuseTimes(units) {
			try(style{weights[0], fuseS, outwait}, nil)
		}
	}
	for _, upstream := range weights[1:] {
		try(style{upstream, best.fuseS, best.outwait}, nil)
	}
	// Each late fault is then given weight, in its own relay and in those that hold that one up.
	const mostPresses = 6
	for _, outwait := range slices.Compact([]bool{best.outwait, mayOutwait}) {
		for _, fuseS := range slices.Compact([]float64{best.fuseS, slices.Max(o.fuseTimes(units))}) {
			for round := 0; bestFailures > 0 && round < mostPresses; round++ {
				if try(style{best.upstream, fuseS, outwait}, nil); !o.press(units, defaults) {
					break
				}
			}
		}
	}
	maySearch := upTo == insisting || upTo == searching && !o.Hasty
	if bestFailures == 0 || !maySearch || o.Running != nil && !o.Running.Searches {
		return bestFailures == 0
	}
	// What the search finds is only safe. So each relay has its usual setting if that will do, and
	// otherwise the fastest under the one found.
	if found := o.searchFor(units); found != nil {
		for _, upstream := range weights {
			try(style{upstream, best.fuseS, best.outwait}, found)
		}
	}
	return bestFailures == 0
}

// suits says whether a unit's default meets its own limits, and leads what was found for its backups.
func (o *optimiser) suits(u study.Unit, units []study.Unit, defaults, found []group) bool {
	return o.late(u, &defaults[u])+o.broken(u, defaults) == 0 && !slices.ContainsFunc(units, func(backup study.Unit) bool {
		return o.anyLink(backup, func(link study.Link) bool {
			return link.Primary == u && !o.holds(backup, &link, &defaults[u], &found[backup], o.Top())
		})
	})
}

func sympathetic(ride study.Ride) bool { return ride.Sympathetic }

func (o *optimiser) anyRide(units []study.Unit, is func(study.Ride) bool) bool {
	return slices.ContainsFunc(units, func(u study.Unit) bool {
		return slices.ContainsFunc(o.Duties[u], func(duty study.Duty) bool { return slices.ContainsFunc(duty.Rides, is) })
	})
}

func (o *optimiser) fuseTimes(units []study.Unit) []float64 {
	// Settings that were once in service may have been kept since, and seldom have a backstop.
	mayLackBackstop := func(u study.Unit) bool {
		startsFromService := o.present(u) != nil || (o.mayKeep(u) && o.Relay(u).InService != nil)
		return o.Relay(u).Fixed != nil || !o.offers[u.Relay()].backstop || startsFromService
	}
	if slices.ContainsFunc(units, mayLackBackstop) || o.anyRide(units, func(ride study.Ride) bool { return ride.Fuse != nil }) {
		return []float64{0.1, 0.25, 0.5, 1, 2, 5}
	}
	return []float64{0}
}

// pinBlindRelays leaves a relay on its default if the fixed setting has no room for the time that a change
// blinds it. Where one that is blind for long happens to have that room, its backups' groups must keep it too.
func (o *optimiser) pinBlindRelays() {
	before := slices.Clone(o.blindS)
	moves := func(r int) bool { return o.groups[r] > 1 }
	for r := range o.groups {
		if moves(r) {
			o.blindS[r] = o.Relay(study.UnitOf(r, false)).SwitchTime.Seconds()
		}
	}
	pin := func(r int) { o.groups[r], o.blindS[r] = 1, before[r] }
	for _, u := range o.order {
		if r := u.Relay(); moves(r) && o.late(u, &o.defaults[u]) > 0 {
			pin(r)
		}
		for _, duty := range o.Duties[u] {
			for l := range duty.Links {
				if link := &duty.Links[l]; moves(link.Primary.Relay()) && !o.holdsInEveryShot(u, link, o.defaults) {
					pin(link.Primary.Relay())
				}
			}
		}
	}
}

// holdsInEveryShot says whether a unit's default trails its primary's, in its fast shots too unless they save that fuse.
func (o *optimiser) holdsInEveryShot(u study.Unit, link *study.Link, defaults []group) bool {
	primary, backup := &defaults[link.Primary], &defaults[u]
	return o.holds(u, link, primary, backup, o.Top()) && (link.Saved || !slices.ContainsFunc(o.needs(u, link, primary, o.Top()), func(n grading.Need) bool {
		return slices.ContainsFunc(u.Shots(backup, link.Kind), func(shot *protection.Element) bool { return !n.Holds(shot) })
	}))
}
