// Package optimiser chooses settings: first the best fixed setting, then a ladder of faster
// groups under it, with the same fitting and the same effort. It proves nothing; package proof does.
package optimiser

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/ideal"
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
	// EveryGroup keeps a group however little it buys. It is for measuring what is lost without those.
	EveryGroup bool
	// Others, if set, says how many of a relay's groups its zone's other modes need.
	Others func(*grid.Relay) int
	// Hasty leaves out the search that follows when the usual defaults fail.
	Hasty bool
	// Roomy, if set, says which feeders get headroom if they can have any.
	Roomy func(feeder int) bool
	// Running, if set, is what the new defaults must be able to replace, backups first.
	Running *Running
	// FromService has the relays, by their places in Part.Relays, that start from their settings in service.
	FromService map[int]Keeping
}

type optimiser struct {
	// Study is exact, with headroom in its duties.
	*study.Study
	exact *study.Study
	Options
	order []study.Unit
	// height counts the relays below a unit in the normal topology.
	height     []int
	objectives [][2][]weighted
	// pressed marks the units whose objectives have changed since they were designed.
	pressed []bool
	// best is made when a default is first late.
	best *ideal.Relays
	// blindS is the blind time that settings leave room for. It, groups and offers follow Part.Relays.
	blindS []float64
	groups []int
	offers []*offer

	// defaults, styles and tried follow the units. Tried holds the defaults of the last style that was tried.
	defaults, tried []group
	styles          []style
	fitting         fitting
	// caps has the groups that some units' defaults should be nowhere slower than.
	caps map[study.Unit]*group
}

// upstreamWeights are tried for the fixed setting and for the ladders alike.
func upstreamWeights() []float64 { return []float64{0, 0.5, 1.5} }

// Optimise designs a ladder for each of Part.Relays.
func Optimise(s *study.Study, options Options) ([]study.Ladder, error) {
	o, err := newOptimiser(s, options)
	if err != nil {
		return nil, err
	}
	for _, units := range o.components() {
		o.chooseRoomyDefaults(units)
	}
	o.pinBlindRelays()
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
	o := &optimiser{Study: new(*s), exact: s, Options: options, order: order, height: make([]int, len(s.Duties))}
	o.Duties = slices.Clone(s.Duties)
	for _, u := range order {
		for _, primary := range s.Primaries(u) {
			o.height[u] = max(o.height[u], o.height[primary]+1)
		}
	}
	var curves curveCache
	for _, index := range s.Part.Relays {
		relay := &s.Part.Grid.Relays[index]
		spec, groups, blind := relay.Spec(), relay.Groups, min(relay.SwitchTime, study.BlindAllowance)
		if !study.Switches(relay) || !spec.LongestTime || !s.InService(study.UnitOf(len(o.groups), false)) {
			groups, blind = 1, 0
		} else if options.FixedOnly {
			groups = 1
		}
		if others := o.others(relay); others > 0 {
			groups, blind = max(1, groups-others), min(relay.SwitchTime, study.BlindAllowance)
		}
		o.groups, o.blindS, o.offers = append(o.groups, groups), append(o.blindS, blind.Seconds()), append(o.offers, newOffer(relay, curves.of(relay)))
	}
	o.defaults, o.styles = make([]group, len(s.Duties)), make([]style, len(s.Duties))
	o.pressed, o.tried = make([]bool, len(s.Duties)), make([]group, len(s.Duties))
	o.caps = o.findCaps()
	o.setObjectives()
	return o, nil
}

func (o *optimiser) others(relay *grid.Relay) int {
	if o.Others == nil {
		return 0
	}
	return o.Others(relay)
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
func (o *optimiser) groupsOf(u study.Unit, rungs []*group) (groups study.Ladder) {
	if fixed := o.Relay(u).Fixed; fixed != nil {
		return study.Ladder{{Settings: *fixed, Anchor: o.Top()}}
	}
	rungs = append(slices.Clone(rungs), &o.defaults[u])
	var only []string
	if o.Independent {
		only = []string{}
	}
	for anchor, rung := range rungs {
		if anchor == len(rungs)-1 || rung != rungs[anchor+1] {
			groups = append(groups, study.Group{Settings: o.settings(u, rung), Anchor: anchor, Only: only})
		}
	}
	groups[len(groups)-1].Anchor = o.Top()
	return groups
}

// settings completes a forward unit's group. The reverse elements are the same in each.
//
// Reverse elements and fast shots are the same in each group of a ladder.
//
//reference:planning How groups are chosen
func (o *optimiser) settings(u study.Unit, rung *group) protection.Settings {
	complete, reverse := *rung, &o.defaults[u^1]
	complete.ReversePhase, complete.ReverseGround = reverse.ReversePhase, reverse.ReverseGround
	return complete
}
