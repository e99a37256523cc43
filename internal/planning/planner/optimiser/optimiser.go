// Package optimiser chooses settings: first the best fixed setting, then a ladder of faster
// groups under it, with the same fitting and the same effort. It proves nothing; package proof does.
package optimiser

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Options change what the ladders are designed for.
type Options struct {
	// Independent makes every group compatible with its primaries' defaults.
	Independent bool
	// FixedOnly gives each relay its default alone.
	FixedOnly bool
	// Uncut lets chains of ordered pairs be of any length, which no lease could keep.
	// It is for measuring what the cuts cost.
	Uncut bool
	// Running, if set, is what the new defaults must be able to replace, backups first.
	Running *Running
}

type optimiser struct {
	*study.Study
	Options
	order []study.Unit
	// height counts the relays below a unit in the normal topology.
	height     []int
	objectives [][2][]weighted
	// marginS and groups follow Part.Relays.
	marginS []float64
	groups  []int

	defaults []pair
	style    style
	fitting  fitting
}

// upstreamWeights are tried for the fixed setting and for the ladders alike.
func upstreamWeights() []float64 { return []float64{0, 0.5, 1.5} }

// Optimise designs a ladder for each of Part.Relays.
func Optimise(s *study.Study, options Options) ([]study.Ladder, error) {
	o, err := newOptimiser(s, options)
	if err != nil {
		return nil, err
	}
	o.chooseDefaults()
	o.pinSlowRelays()
	result := make([]study.Ladder, len(s.Part.Relays))
	ladders := make([]ladder, len(s.Duties))
	for _, tree := range o.trees() {
		o.chooseLadders(tree, ladders)
	}
	for r := range s.Part.Relays {
		u := study.UnitOf(r, false)
		result[r] = o.groupsOf(u, ladders[u].rungs)
	}
	return result, nil
}

func newOptimiser(s *study.Study, options Options) (*optimiser, error) {
	order, err := s.Order()
	if err != nil {
		return nil, err
	}
	o := &optimiser{Study: s, Options: options, order: order, height: make([]int, len(s.Duties))}
	for _, u := range order {
		for _, primary := range s.Primaries(u) {
			o.height[u] = max(o.height[u], o.height[primary]+1)
		}
	}
	for _, index := range s.Part.Relays {
		relay := &s.Part.Grid.Relays[index]
		groups, blind := relay.Groups, min(relay.SwitchTime, study.BlindAllowance)
		if relay.Fixed != nil {
			blind = 0
		}
		if !study.Switches(relay) || options.FixedOnly {
			groups = 1
		}
		o.groups, o.marginS = append(o.groups, groups), append(o.marginS, study.MarginS+blind.Seconds())
	}
	o.setObjectives()
	return o, nil
}

// chooseDefaults keeps the style with the fewest late faults, and then the least mean time.
func (o *optimiser) chooseDefaults() {
	fuseTimes := []float64{0}
	if slices.ContainsFunc(o.Part.Relays, func(r int) bool { return o.Part.Grid.Relays[r].Fixed != nil }) {
		fuseTimes = []float64{0.1, 0.25, 0.5, 1, 1.5}
	}
	bestLate, bestCost := math.MaxInt, 0.0
	for _, fuseS := range fuseTimes {
		for _, upstream := range upstreamWeights() {
			defaults, late, cost := make([]pair, len(o.Duties)), 0, 0.0
			t := task{anchor: o.Top(), everywhere: true, style: style{upstream, fuseS}}
			t.primary = func(u study.Unit) *pair { return &defaults[u] }
			for _, t.unit = range o.order {
				defaults[t.unit] = o.design(&t)
				late += o.late(t.unit, &defaults[t.unit], o.marginS[t.unit.Relay()]-study.MarginS)
				cost += o.costOf(t.unit, &defaults[t.unit])
			}
			if late < bestLate || late == bestLate && cost < bestCost {
				o.defaults, o.style, bestLate, bestCost = defaults, t.style, late, cost
			}
		}
	}
}

// pinSlowRelays leaves a relay that is blind for long on its default, unless the fixed setting
// happens to have room for that time. Its backups' groups must then keep the room too.
func (o *optimiser) pinSlowRelays() {
	before := slices.Clone(o.marginS)
	slow := func(r int) bool {
		return o.groups[r] > 1 && o.Relay(study.UnitOf(r, false)).SwitchTime > study.BlindAllowance
	}
	for r := range o.groups {
		if slow(r) {
			o.marginS[r] = study.MarginS + o.Relay(study.UnitOf(r, false)).SwitchTime.Seconds()
		}
	}
	pin := func(r int) { o.groups[r], o.marginS[r] = 1, before[r] }
	for _, u := range o.order {
		if r := u.Relay(); slow(r) && o.late(u, &o.defaults[u], o.marginS[r]-study.MarginS) > 0 {
			pin(r)
		}
		for _, duty := range o.Duties[u] {
			for l := range duty.Links {
				if link := &duty.Links[l]; slow(link.Primary.Relay()) && !o.holds(link, &o.defaults[link.Primary], &o.defaults[u], o.Top()) {
					pin(link.Primary.Relay())
				}
			}
		}
	}
}

func (o *optimiser) holds(link *study.Link, primary, backup *pair, anchor int) bool {
	n := o.need(link, primary, anchor)
	return n.HoldsBelow(&backup[link.Kind], study.Security, n.throughA) > n.throughA
}

// trees lists each feeder's forward units, primaries first.
func (o *optimiser) trees() [][]study.Unit {
	trees := make([][]study.Unit, len(o.Part.Feeders))
	for _, u := range o.order {
		if feeder := grid.Local(o.Part.Feeders, o.Relay(u).Feeder); !u.Reverse() {
			trees[feeder] = append(trees[feeder], u)
		}
	}
	return trees
}

// groupsOf turns a forward unit's rungs into groups. Anchors that share a rung share a group.
func (o *optimiser) groupsOf(u study.Unit, rungs []*pair) (groups study.Ladder) {
	if fixed := o.Relay(u).Fixed; fixed != nil {
		return study.Ladder{{Settings: *fixed, Anchor: o.Top()}}
	}
	rungs = append(slices.Clone(rungs), &o.defaults[u])
	for anchor, rung := range rungs {
		if anchor == len(rungs)-1 || rung != rungs[anchor+1] {
			groups = append(groups, study.Group{Settings: o.settings(u, rung), Anchor: anchor})
		}
	}
	groups[len(groups)-1].Anchor = o.Top()
	return groups
}

// settings completes a forward unit's group. The reverse elements are the same in each.
func (o *optimiser) settings(u study.Unit, rung *pair) protection.Settings {
	reverse := &o.defaults[u^1]
	return protection.Settings{
		Phase: rung[study.Phase], Ground: rung[study.Ground],
		ReversePhase: reverse[study.Phase], ReverseGround: reverse[study.Ground],
	}
}
