// Package survey tabulates fault currents for an engineer: at buses, through relays and lines,
// and from each source.
package survey

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Request describes the faults and the state of the grid, with things given by name.
type Request struct {
	Type fault.Type
	Ohm  float64
	// Bus, or Line and At, place one fault. With neither, each bus is faulted in turn.
	Bus, Line string
	At        float64

	Load, SourcePU float64
	Outage         bool
	// Output is every site's share of its rating, unless NoSites disconnects them all.
	Output             float64
	NoSites            bool
	Transfers, Islands []string
}

// Survey is a request resolved against a grid.
type Survey struct {
	grid    *grid.Grid
	request Request
	state   fault.State
	// bus and line are grid.None unless the request names them.
	bus, line int
}

// New checks a request against a valid grid. Its errors start with the name of the option at fault.
func New(g *grid.Grid, r Request) (*Survey, error) {
	if err := r.validate(); err != nil {
		return nil, err
	}
	s := &Survey{grid: g, request: r, state: fault.State{Load: r.Load, SourcePU: r.SourcePU, Outage: r.Outage}}
	s.state.Sites = slices.Repeat([]fault.SiteState{{Connected: !r.NoSites, Output: r.Output}}, len(g.Sites))
	var err error
	for _, name := range r.Transfers {
		transfer, err := find("transfer", name, g.Transfers, func(t grid.Transfer) string { return t.Name })
		if err != nil {
			return nil, err
		}
		s.state.Transfers = append(s.state.Transfers, transfer)
	}
	for _, name := range r.Islands {
		island, err := find("island", name, g.Islands, func(i grid.Island) string { return i.Name })
		if err != nil {
			return nil, err
		}
		s.state.Islands = append(s.state.Islands, island)
	}
	if err := s.checkIslands(); err != nil {
		return nil, err
	}
	s.bus, s.line = grid.None, grid.None
	if r.Bus != "" {
		s.bus, err = find("bus", r.Bus, g.Buses, func(b grid.Bus) string { return b.Name })
	} else if r.Line != "" {
		s.line, err = find("line", r.Line, g.Lines, func(l grid.Line) string { return l.Name })
		if err == nil && (!g.InService(s.line, s.state.Transfers) || g.IsBoundary(s.line, s.state.Islands)) {
			err = fmt.Errorf("line: %q is open, so a fault on it draws nothing", r.Line)
		}
	}
	return s, err
}

// checkIslands refuses an island that a transfer or another island leaves joined to a source.
func (s *Survey) checkIslands() error {
	g := s.grid
	for _, part := range g.Parts() {
		for _, island := range s.state.Islands {
			var others []int
			for _, source := range part.Sources {
				others = append(others, g.Sources[source].Bus)
			}
			for _, other := range s.state.Islands {
				if other != island && grid.Local(part.Islands, other) >= 0 {
					others = append(others, g.Islands[other].Bus)
				}
			}
			if bus := grid.Local(part.Buses, g.Islands[island].Bus); bus >= 0 && part.Reached(others, func(i int) bool {
				return g.InService(part.Lines[i], s.state.Transfers) && !g.IsBoundary(part.Lines[i], s.state.Islands)
			})[bus] {
				return fmt.Errorf("island: %q would still be joined to another source", g.Islands[island].Name)
			}
		}
	}
	return nil
}

func (r *Request) validate() error {
	for _, v := range []struct {
		name               string
		value, least, most float64
	}{
		{"ohm", r.Ohm, 0, 1e6}, {"at", r.At, 0, 1}, {"load", r.Load, 0, 10},
		{"source-pu", r.SourcePU, 0.5, 1.5}, {"output", r.Output, -1, 1},
	} {
		if !(v.value >= v.least && v.value <= v.most) {
			return fmt.Errorf("%s: must be from %g to %g, not %g", v.name, v.least, v.most, v.value)
		}
	}
	return nil
}

// find prefers the exact name, and then takes any letter case, as OpenDSS does.
func find[T any](kind, name string, list []T, nameOf func(T) string) (int, error) {
	i := slices.IndexFunc(list, func(item T) bool { return nameOf(item) == name })
	if like := func(item T) bool { return strings.EqualFold(nameOf(item), name) }; i < 0 {
		if i = slices.IndexFunc(list, like); i >= 0 && slices.ContainsFunc(list[i+1:], like) {
			return i, fmt.Errorf("%s: several are named like %q, so give the exact letter case", kind, name)
		}
	}
	if i < 0 {
		return i, fmt.Errorf("%s: the grid has none named %q", kind, name)
	}
	return i, nil
}

// String states the fault and the grid's state, on which every figure depends.
func (s *Survey) String() string {
	r := &s.request
	text := fmt.Sprintf("%v faults through %g ohm; load at %g of peak; sources at %g pu", r.Type, r.Ohm, r.Load, r.SourcePU)
	if r.Outage && slices.ContainsFunc(s.grid.Parts(), (*grid.Part).HasOutage) {
		text += ", in the outage case"
	} else if r.Outage {
		text += ", with no outage, since the grid describes none"
	}
	if r.NoSites || len(s.grid.Sites) == 0 {
		text += "; no sites connected"
	} else {
		text += fmt.Sprintf("; %d sites connected at %g of rating", len(s.grid.Sites), r.Output)
	}
	if len(r.Transfers) > 0 {
		text += "; transfers in force: " + strings.Join(r.Transfers, ", ")
	}
	if len(r.Islands) > 0 {
		text += "; islands formed: " + strings.Join(r.Islands, ", ")
	}
	return text
}

// eachPart visits the parts that hold a requested fault.
func (s *Survey) eachPart(visit func(*grid.Part, *fault.Solver)) {
	for _, part := range s.grid.Parts() {
		if s.bus != grid.None && grid.Local(part.Buses, s.bus) < 0 || s.line != grid.None && grid.Local(part.Lines, s.line) < 0 {
			continue
		}
		solver := fault.NewNetwork(part).NewSolver()
		solver.Set(s.state)
		visit(part, solver)
	}
}

// solved is one of the requested faults.
type solved struct {
	*fault.Result
	part *grid.Part
	// place is the name of the faulted bus or line.
	place string
}

func (s *Survey) eachFault(visit func(solved)) {
	r := &s.request
	s.eachPart(func(part *grid.Part, solver *fault.Solver) {
		if s.line != grid.None {
			result := solver.Solve(fault.Fault{Type: r.Type, Line: s.line, At: r.At, Ohm: r.Ohm})
			visit(solved{result, part, s.grid.Lines[s.line].Name})
			return
		}
		for _, bus := range part.Buses {
			if s.bus == grid.None || s.bus == bus {
				visit(solved{solver.SolveBus(bus, r.Type, r.Ohm), part, s.grid.Buses[bus].Name})
			}
		}
	})
}

// amps rounds a current's size to a hundredth of an amp.
func amps(current complex128) float64 { return math.Round(100*cmplx.Abs(current)) / 100 }
