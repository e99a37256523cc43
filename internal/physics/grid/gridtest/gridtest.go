// Package gridtest edits grids for tests.
package gridtest

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// WithoutFeeder returns a grid that lacks a feeder and its ties, and its substation too if that has no other. Its first relay must be its head.
func WithoutFeeder(g *grid.Grid, name string) *grid.Grid {
	cut, feeder := *g, slices.IndexFunc(g.Feeders, func(f grid.Feeder) bool { return f.Name == name })
	cut.Transfers = slices.DeleteFunc(slices.Clone(g.Transfers), func(t grid.Transfer) bool { return t.From == feeder || t.To == feeder })
	cut.Lines = slices.Clone(g.Lines)
	cut.Lines[g.Relays[slices.IndexFunc(g.Relays, func(r grid.Relay) bool { return r.Feeder == feeder })].Line].Open = true
	dead := func(part *grid.Part) bool { return len(part.Sources) == 0 || len(part.Feeders) == 0 }
	return grid.Join(slices.DeleteFunc(cut.Parts(), dead)...).Excerpt()
}
