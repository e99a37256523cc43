package groups

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// This file has the rows of a group: one for each element, with all that is entered for it.

// ownElements counts a group's elements without those of its fast shots, of which each has two.
const ownElements = 4

// `element` is `phase`, `ground`, `reverse_phase` or `reverse_ground`. For a recloser's fast shots it is `fast_phase` or
// `fast_ground`. A later fast shot that differs from the first has rows of its own, as `fast2_phase` and `fast2_ground`.
//
//reference:planning groups.csv
func elementNames() []string {
	names := []string{"phase", "ground", "reverse_phase", "reverse_ground", "fast_phase", "fast_ground"}
	for shot := 2; shot < protection.MaxShots; shot++ {
		names = append(names, "fast"+strconv.Itoa(shot)+"_phase", "fast"+strconv.Itoa(shot)+"_ground")
	}
	return names
}

// elements follows elementNames.
func (g *group) elements() []*protection.Element {
	all := []*protection.Element{&g.Phase, &g.Ground, &g.ReversePhase, &g.ReverseGround}
	for i := range g.fast {
		all = append(all, &g.fast[i].Phase, &g.fast[i].Ground)
	}
	return all
}

func newGroup(s protection.Settings) group {
	g := group{Settings: s}
	for i := range s.FastShots() {
		shot := s.Reclosing.Fast[i]
		if i > 0 && reflect.DeepEqual(shot, g.fast[0]) {
			shot = protection.Shot{}
		}
		g.fast = append(g.fast, shot)
	}
	return g
}

func hasElement(shot protection.Shot) bool { return shot.Phase.PickupA+shot.Ground.PickupA > 0 }

func (g *group) hasFastShots() bool { return len(g.fast) > 0 && hasElement(g.fast[0]) }

// fastShots gives a number of them in full.
func (g *group) fastShots(count int) []protection.Shot {
	shots := slices.Repeat(g.fast[:1], count)
	for i, shot := range g.fast {
		if hasElement(shot) {
			shots[i] = shot
		}
	}
	return shots
}

// room is what a table's rows must hold. The planner itself needs two stages and no adder, but a setting that it keeps may have more.
type room struct {
	stages int
	adder  bool
}

// roomFor takes the plan, if there is one, for the groups of other modes.
func (t *Table) roomFor(p *plan.Plan) room {
	r := room{stages: 2}
	fit := func(g group) {
		for _, e := range g.elements() {
			r.stages, r.adder = max(r.stages, len(e.Stages)), r.adder || e.AdderS > 0
		}
	}
	for index, ladder := range t.relays {
		for _, g := range ladder {
			fit(g)
		}
		if relay := &t.g.Relays[index]; p != nil && len(ladder) > 0 {
			for _, settings := range p.Zones[relay.Feeder].RelayNamed(relay.Name).Others {
				fit(newGroup(settings))
			}
		}
	}
	return r
}

func stageName(index int) string { return fmt.Sprintf("stage%d", index+1) }

func (r room) columns() []string {
	columns := []string{"element", "curve", "tms"}
	if r.adder {
		columns = append(columns, "adder_s")
	}
	columns = append(columns, "backstop_s", "ct_ratio", "pickup_a", "pickup_secondary_a")
	for i := range r.stages {
		columns = append(columns, stageName(i)+"_a", stageName(i)+"_secondary_a", stageName(i)+"_s")
	}
	return columns
}

// cells gives each of a group's rows, for the room's columns.
func (g *group) cells(ctRatio float64, r room) (rows [][]any) {
	names, width := elementNames(), len(r.columns())
	add := func(cells ...any) { rows = append(rows, append(cells, slices.Repeat([]any{""}, width-len(cells))...)) }
	secondary := func(amps float64) float64 { return math.Round(amps/ctRatio*1e6) / 1e6 }
	optional := func(seconds float64) any {
		if seconds == 0 {
			return ""
		}
		return tidy(seconds)
	}
	if g.rests {
		add(none)
	}
	for i, e := range g.elements() {
		if e.PickupA == 0 {
			continue
		}
		cells := []any{names[i], string(e.Curve), tidy(e.TMS)}
		if r.adder {
			cells = append(cells, optional(e.AdderS))
		}
		cells = append(cells, optional(e.BackstopS), tidy(ctRatio), tidy(e.PickupA), secondary(e.PickupA))
		for _, stage := range e.Stages {
			cells = append(cells, tidy(stage.PickupA), secondary(stage.PickupA), tidy(stage.DelayS))
		}
		add(cells...)
	}
	return rows
}
