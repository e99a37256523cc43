package bounds

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// ErrUnsolvable marks a state that no bound holds for, or more states than can be solved.
var ErrUnsolvable = errors.New("no proof is possible")

// state is one entry of the list over which every duty is bounded. What only takes things away is
// varied within it: load, voltage, sites, and open breakers and switches with the banks behind them.
type state struct {
	// part has one case of the sources, one position of the rings' switches, and one of the switched shunts.
	part *grid.Part
	// given is the grid with its switches as the file has them.
	given *grid.Grid
	// transfer is in force, or is study.Normal.
	transfer int
	// others are other feeders' transfers that are in force too. The relays under heads do not hear of those, and must suit them on any group.
	others, heads []int
}

// statesOf lists every state of a part for the relays of some feeders, with a transfer in force or none. The first is as the grid has it.
//
// Each site is anywhere from off to its cap. Load and source voltage are anywhere within the grid's limits. Each transfer that is
// not refused is made or not.
//
//reference:planning The states
func statesOf(part *grid.Part, transfer int, feeders []int) (states []state, err error) {
	networks, err := networksOf(part)
	if err != nil {
		return nil, err
	}
	for _, network := range networks {
		own := state{part: network, given: part.Grid, transfer: transfer}
		if len(wiring.Trace(network, own.inForce()...).Order) < len(network.Buses) {
			continue // the transfer opens the same ring
		}
		others, err := own.besides(feeders)
		if err != nil {
			return nil, err
		}
		states = append(append(states, own), others...)
	}
	return states, nil
}

func (s *state) inForce() []int {
	if s.transfer == study.Normal {
		return s.others
	}
	return append(slices.Clip(s.others), s.transfer)
}

// overStates solves each state, and widens the first result by each of the others.
func overStates[T any](states []state, solve func(*topology) T, widen func(all, other T)) (all T, err error) {
	results, errs := make([]T, len(states)), make([]error, len(states))
	network := fault.NewNetwork(states[0].part)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range states {
		workers.Go(func() error {
			var t *topology
			if t, errs[i] = states[i].topology(network); errs[i] == nil {
				results[i] = solve(t)
			}
			return nil
		})
	}
	_ = workers.Wait()
	if err := cmp.Or(errs...); err != nil {
		return all, err
	}
	for _, other := range results[1:] {
		widen(results[0], other)
	}
	return results[0], nil
}

// networksOf lists a part with each case of its sources, each position of its rings' switches, and each extreme of its switched shunts.
func networksOf(part *grid.Part) (networks []*grid.Part, err error) {
	rings, err := RingPositions(part)
	for _, ring := range rings {
		for _, supplied := range sourceCases(ring) {
			networks = append(networks, supplied.Switchings()...)
		}
	}
	return networks, err
}

// sourceCases gives the part itself, in which the normal source is solved as the strongest and its outage as the weakest.
// That holds for a factor on a network without series capacitors. Otherwise each case is solved as both too.
//
// The source is normal, or in its outage case. With an `outage` table or a series capacitor, each is solved as both the strongest
// and the weakest case.
//
//reference:planning The states
func sourceCases(part *grid.Part) []*grid.Part {
	compensated := hasCompensation(part)
	if !slices.ContainsFunc(part.Sources, func(i int) bool {
		return part.Grid.Sources[i].Outage != nil || compensated && part.Grid.Sources[i].OutageFactor > 0
	}) {
		return []*grid.Part{part}
	}
	cases := []*grid.Part{part}
	for _, outage := range [...]bool{false, true} {
		one, g := *part, *part.Grid
		one.Grid, g.Sources = &g, slices.Clone(g.Sources)
		for _, index := range part.Sources {
			s := &g.Sources[index]
			z1, z0 := s.Impedance(outage)
			s.R1Ohm, s.X1Ohm, s.R0Ohm, s.X0Ohm, s.Outage, s.OutageFactor = real(z1), imag(z1), real(z0), imag(z0), nil, 0
		}
		cases = append(cases, &one)
	}
	return cases
}

// mostPositions bounds the positions of a part's rings that are solved.
//
// A ring has every position of its switches that leaves all buses fed, up to 256. A coupler between two sources closes a ring too.
//
//reference:planning The states
const mostPositions = 256

// RingPositions gives the part itself, and then with each set of switches open that leaves all of it fed. A coupler between two sources closes a ring too.
func RingPositions(part *grid.Part) ([]*grid.Part, error) {
	g, whole := part.Grid, wiring.Trace(part)
	var sources, switches []int
	for _, source := range part.Sources {
		sources = append(sources, g.Sources[source].Bus)
	}
	for _, line := range part.Lines {
		if g.Lines[line].Open || !isSwitch(part, whole, line) {
			continue
		}
		if !slices.Contains(part.Reached(sources, func(place int) bool { return part.Lines[place] != line && !g.Lines[part.Lines[place]].Open }), false) {
			switches = append(switches, line)
		}
	}
	if len(switches) > 0 {
		for _, service := range part.Services() {
			switches = slices.DeleteFunc(switches, func(line int) bool { return grid.Local(service.Lines, line) >= 0 })
		}
	}
	positions := []*grid.Part{part}
	for _, line := range switches {
		for _, before := range positions {
			opened := *before
			opened.Grid = new(*before.Grid)
			opened.Grid.Lines = slices.Clone(before.Grid.Lines)
			opened.Grid.Lines[line].Open = true
			w := wiring.Trace(&opened)
			if !slices.ContainsFunc(part.Buses, func(bus int) bool { return w.Feed(bus).Live != whole.Feed(bus).Live }) {
				positions = append(positions, &opened)
			}
		}
		if len(positions) > mostPositions {
			return nil, fmt.Errorf("%w: the switches on rings, such as %s, have over %d positions; open those that are normally open",
				ErrUnsolvable, g.Lines[line].Name, mostPositions)
		}
	}
	return positions, nil
}
