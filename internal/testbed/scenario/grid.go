package scenario

import (
	"cmp"
	"fmt"
	"os"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// LoadGrid takes a scenario file, or a grid file, for which it makes up a scenario with no events.
func LoadGrid(path string) (*Scenario, error) {
	bare := &Scenario{Path: path, Grid: Grid{File: path}}
	if info, err := os.Stat(path); err == nil && info.Size() > files.MaxBytes {
		return bare, nil // only a grid may be so large
	}
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	values, err := decode(path, text)
	if err != nil {
		return nil, err
	}
	if values["grid"] == nil && values["duration"] == nil && values["event"] == nil {
		return bare, nil
	}
	if values["duration"] == nil && values["event"] == nil {
		values["duration"] = "1s" // a [grid] alone will do
	}
	return fromValues(path, values)
}

// ReadGrid returns the grid of a grid file or of a scenario file.
func ReadGrid(path string) (*grid.Grid, error) {
	s, err := LoadGrid(path)
	if err != nil {
		return nil, err
	}
	return s.BuildGrid()
}

// BuildGrid generates or reads the scenario's grid, and applies the settings of [grid] to it.
func (s *Scenario) BuildGrid() (g *grid.Grid, err error) {
	if spec := &s.Grid; spec.File != "" {
		g, err = grid.ReadFile(spec.File)
	} else {
		g, err = generate.Utility(generate.Shape{Feeders: spec.Feeders, Relays: spec.Relays, Sites: spec.Sites, Seed: spec.Seed, NoTies: spec.NoTies})
	}
	if err == nil {
		s.Grid.override(g)
		err = g.Validate()
	}
	if err != nil && s.Grid.File != s.Path {
		return nil, fmt.Errorf("%s: [grid]: %w", s.Path, err)
	}
	return g, err
}

func (spec *Grid) override(g *grid.Grid) {
	for i := range g.Feeders {
		g.Feeders[i].Agents = cmp.Or(spec.Agents, g.Feeders[i].Agents)
	}
	for i := range g.Sites {
		g.Sites[i].Control = cmp.Or(spec.Control, g.Sites[i].Control)
	}
	for i := range g.Relays {
		if r := &g.Relays[i]; r.Fixed == nil {
			r.Groups, r.SwitchTime = cmp.Or(spec.Groups, r.Groups), cmp.Or(spec.SwitchTime, r.SwitchTime)
			r.Dwell, r.DailySwitches = cmp.Or(spec.Dwell, r.Dwell), cmp.Or(spec.DailySwitches, r.DailySwitches)
			r.Gateway = cmp.Or(spec.Gateway, r.Gateway)
		}
	}
	if spec.NoTies {
		g.Transfers = nil
	}
}
